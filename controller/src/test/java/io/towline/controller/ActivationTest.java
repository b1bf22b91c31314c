package io.towline.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.metadata.AbortTransactionRecord;
import io.towline.protocol.metadata.BeginTransactionRecord;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.EndTransactionRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.MetadataRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.metadata.UnfenceBrokerRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class ActivationTest {
  @Test
  void bootstrapsOnceInOneTransactionWithTheMinimumIsr() {
    var controller = new ControllerFixture();
    List<List<MetadataRecord>> batches = controller.takeBatches();
    assertThat(batches).hasSize(1);
    assertThat(batches.getFirst())
        .startsWith(
            new BeginTransactionRecord("Bootstrap records"),
            new FeatureLevelRecord("metadata.version", MetadataVersion.LATEST.level()))
        .endsWith(
            new ConfigRecord(ConfigResource.BROKER, "", "min.insync.replicas", "2"),
            new EndTransactionRecord());
    controller.startNewEpoch();
    assertThat(controller.takeRecords()).isEmpty();
  }

  @Test
  void bootstrapsWithoutMarkersBeforeTransactionsExist() {
    assertThat(new ControllerFixture(MetadataVersion.MINIMUM, Map.of()).takeRecords())
        .containsExactly(new FeatureLevelRecord("metadata.version", (short) 7));
  }

  @Test
  void abortsAnInheritedTransaction() {
    var controller = new ControllerFixture().startBrokers(1);
    controller.takeRecords();
    controller.startNewEpoch(
        new BeginTransactionRecord("migration"), new TopicRecord("a", new Uuid(5, 5)));
    assertThat(controller.takeRecords())
        .containsExactly(new AbortTransactionRecord("Controller failover"));
    controller.createTopic("a", 1);
    assertThat(controller.getTopic("a").id()).isNotEqualTo(new Uuid(5, 5));
  }

  @Test
  void electsTheLeadersThatAnInterruptedUnfencingLeftOut() {
    var controller = new ControllerFixture().startBrokers(1);
    controller.createTopic("a", 1);
    controller.killBrokers(1);
    controller.startNewEpoch(new UnfenceBrokerRecord(1, controller.getBroker(1).epoch()));
    assertThat(controller.getPartition("a").leader()).isEqualTo(1);
  }

  // KAFKA-16583. The fixture compares the engine's image with a replay of the encoded records.
  @ParameterizedTest
  @EnumSource(MetadataVersion.class)
  void writesOnlyWhatTheMetadataVersionCanStore(MetadataVersion version) {
    var controller = new ControllerFixture(version, Map.of()).startBrokers(1, 2, 3, 4);
    controller.createTopic("a", 1, 2, 3);
    controller.call(
        new AlterPartitionReassignmentsRequest(
            0,
            true,
            List.of(
                new AlterPartitionReassignmentsRequest.Topic(
                    "a",
                    List.of(
                        new AlterPartitionReassignmentsRequest.Partition(
                            0, new int[] {4, 2, 1}))))));
    controller.alterIsr(controller.buildIsrChange("a", 1, 2, 3, 4));
    controller.call(controller.beginHeartbeat(2).setCordonedLogDirs(List.of()).build());
    controller.killBrokers(1, 2, 4);
    controller.restartBrokerCleanly(4);
    assertThat(controller.getPartition("a").replicas()).containsExactly(4, 2, 1);
    assertThat(controller.getPartition("a").leader()).isEqualTo(4);
    assertThat(controller.core.getEngine().getStatistics().errorCount.sum()).isZero();
  }

  @Test
  void deletesTheObsoleteTwoReplicaKey() {
    var controller = new ControllerFixture();
    String key = "towline.two.replica.min.isr.enable";
    controller.startNewEpoch(new ConfigRecord(ConfigResource.BROKER, "", key, "true"));

    assertThat(controller.getImage().configs().get(ConfigResource.CLUSTER_DEFAULT))
        .doesNotContainKey(key);
  }
}
