package io.towline.broker.admin;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.broker.ScriptedLink;
import io.towline.broker.forward.Forwarder;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.config.Config;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.TopicNames;
import io.towline.metadata.config.BalanceStore;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BootstrapRecords;
import io.towline.metadata.log.MetadataBatchBuilder;
import io.towline.network.transport.NettyNetwork;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.topic.AlterPartitionReassignmentsRequest;
import io.towline.protocol.metadata.NoOpRecord;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.record.RecordBatch;
import java.lang.reflect.Method;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CordonTest {
  @Test
  void cordonsARelativeDirectoryByItsAbsolutePath() {
    var config =
        new Config(
            "node.properties",
            Map.of(
                "node.id", "1",
                "log.dirs", "./data0/,data1",
                "process.roles", "broker",
                "listeners", "PLAINTEXT://127.0.0.1:9092",
                "controller.listener.names", "CONTROLLER"));
    MetadataImage image = createImageBuilder().build();
    var relative = Map.of("cordoned.log.dirs", "data0");
    var absolute = Map.of("cordoned.log.dirs", Path.of("data0").toAbsolutePath().toString());
    try (var network = new NettyNetwork(config)) {
      var checks = new BrokerConfigChecks(config, network, List.of());
      checks.validateChanges(image, "1", relative, relative);

      checks.validateChanges(image, "1", absolute, absolute);
      var other = Map.of("cordoned.log.dirs", "/data0");
      assertThatThrownBy(() -> checks.validateChanges(image, "1", other, other))
          .hasMessageContaining("expected * or entries of");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsNoReplicaOnACordonedOrDrainedBroker(boolean isDrained)
      throws ReflectiveOperationException {
    MetadataImageBuilder builder = createImageBuilder();
    for (int brokerId = 1; brokerId <= 4; brokerId++) {
      List<Uuid> directoryIds = List.of(new Uuid(brokerId, 1));
      builder.replay(
          new RegisterBrokerRecordBuilder()
              .setBrokerId(brokerId)
              .setFenced(false)
              .setLogDirs(directoryIds)
              .setCordonedLogDirs(brokerId == 3 && !isDrained ? directoryIds : List.of())
              .build());
    }
    builder.replay(
        new RegisterControllerRecord(
            1, IncarnationIds.generate(new SplittableRandom(1)), false, List.of(), List.of()));
    builder.replay(BalanceStore.createDrainRecord(3, isDrained));
    var topicId = new Uuid(7, 7);
    int[] replicas = {1, 2};
    builder.replay(new TopicRecord(TopicNames.CONSUMER_OFFSETS, topicId));
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(topicId)
            .setPartitionId(0)
            .setReplicas(replicas)
            .setIsr(replicas)
            .setLeader(1)
            .build());

    int[] target = computeExpansionTarget(builder.build());
    assertThat(target).hasSize(3).contains(1, 2);

    assertThat(target).doesNotContain(3);
  }

  /** Runs one check of broker 1 on this thread, without the expander's timer. */
  private static int[] computeExpansionTarget(MetadataImage image)
      throws ReflectiveOperationException {
    var link = new ScriptedLink();
    var applier = new MetadataApplier(Runnable::run);
    var forwarder = new Forwarder(link, 1, applier);
    // The forwarder sends an expansion only to a leader that is registered as Towline.
    RecordBatch batch =
        RecordBatch.wrap(
            MetadataBatchBuilder.encode(List.of(new NoOpRecord()), MetadataVersion.LATEST, 0));
    batch.setLeaderEpoch(1);
    forwarder.getLogListener().handleReplay(List.of(batch), image.withEndOffset(batch.endOffset()));
    Thread testThread = Thread.currentThread();
    var expander =
        new ReplicaExpander(
            new Config("node.properties", Map.of("node.id", "1")),
            () -> Thread.currentThread().equals(testThread) ? image : MetadataImage.EMPTY,
            forwarder);
    expander.close();
    Method check = ReplicaExpander.class.getDeclaredMethod("expandTopics");
    check.setAccessible(true);
    check.invoke(expander);
    List<ScriptedLink.Sent> requests = link.takeRequests(300);
    assertThat(requests).hasSize(1);
    var request = (AlterPartitionReassignmentsRequest) requests.getFirst().request();
    return requireNonNull(request.topics().getFirst().partitions().getFirst().replicas());
  }

  private static MetadataImageBuilder createImageBuilder() {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    BootstrapRecords.create(MetadataVersion.LATEST, Map.of(), List.of()).forEach(builder::replay);
    return builder;
  }
}
