package io.towline.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.PartitionChangeRecordBuilder;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.server.status.PartitionHealth.Problem;
import io.towline.server.status.PartitionHealth.UnhealthyPartition;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class HealthTrackerTest {
  private static final Uuid TOPIC_ID = new Uuid(9, 9);

  private final MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
  private final HealthTracker tracker = new HealthTracker(null);

  @BeforeEach
  void createTopic() {
    builder.replay(new FeatureLevelRecord("metadata.version", (short) 14));
    for (int brokerId = 1; brokerId <= 4; brokerId++) {
      registerBroker(brokerId, /* isFenced= */ false);
    }
    builder.replay(new TopicRecord("orders", TOPIC_ID));
    for (int index = 0; index < 30; index++) {
      builder.replay(
          new PartitionRecordBuilder()
              .setTopicId(TOPIC_ID)
              .setPartitionId(index)
              .setReplicas(new int[] {1, 2, 3})
              .setIsr(new int[] {1, 2, 3})
              .setLeader(1)
              .build());
    }
    setMinIsr(ConfigResource.CLUSTER_DEFAULT, "2");
    assertThat(computeHealth()).isEqualTo(PartitionHealth.HEALTHY);
  }

  @Test
  void followsTheIsrAndBothLevelsOfTheMinimum() {
    builder.replay(createChange(7).setIsr(new int[] {1, 3}).build());
    assertThat(computeHealth().examples())
        .containsExactly(new UnhealthyPartition("orders", 7, Problem.UNDER_REPLICATED, List.of(2)));

    setMinIsr(ConfigResource.CLUSTER_DEFAULT, "3");
    assertThat(computeHealth().underMinIsrCount()).isOne();

    setMinIsr(ConfigResource.ofTopic("orders"), "1");
    assertThat(computeHealth().underMinIsrCount()).isZero();
    assertThat(computeHealth().topicsWithMinIsrOne()).containsExactly("orders");
    assertThat(computeHealth().withoutNames().toString()).doesNotContain("orders");

    builder.replay(new RemoveTopicRecord(TOPIC_ID));
    assertThat(computeHealth()).isEqualTo(PartitionHealth.HEALTHY);
  }

  @Test
  void listsTheWorstPartitionsFirst() {
    for (int index = 0; index < 29; index++) {
      builder.replay(createChange(index).setIsr(new int[] {1}).build());
    }
    builder.replay(createChange(29).setLeader(-1).build());

    PartitionHealth health = computeHealth();

    assertThat(health.underMinIsrCount()).isEqualTo(29);
    assertThat(health.examples()).hasSize(PartitionHealth.MAX_EXAMPLE_COUNT);
    assertThat(health.examples().getFirst().problem()).isEqualTo(Problem.OFFLINE);
  }

  // journal/bugs/other/U-700-status-page.md
  @Test
  void listsAUserTopicAmongEquallyUnhealthyInternalPartitions() {
    builder.replay(createChange(7).setIsr(new int[] {1, 3}).build());
    var offsetsId = new Uuid(8, 8);
    builder.replay(new TopicRecord("__consumer_offsets", offsetsId));
    for (int index = 0; index < 50; index++) {
      builder.replay(
          new PartitionRecordBuilder()
              .setTopicId(offsetsId)
              .setPartitionId(index)
              .setReplicas(new int[] {1, 2, 3})
              .setIsr(new int[] {1, 3})
              .setLeader(1)
              .build());
    }
    PartitionHealth health = computeHealth();
    assertThat(health.underReplicatedCount()).isEqualTo(51);
    assertThat(health.unhealthyCount()).isEqualTo(51);
    assertThat(health.examples().getFirst().topic()).isEqualTo("orders");
  }

  @Test
  void reassignmentIsBlockedWhileItsDestinationIsFenced() {
    builder.replay(
        createChange(0)
            .setReplicas(new int[] {1, 2, 3, 4})
            .setAddingReplicas(new int[] {4})
            .build());
    assertThat(computeHealth().copyingReplicaCount()).isOne();
    assertThat(computeHealth().examples()).isEmpty();

    registerBroker(4, /* isFenced= */ true);
    assertThat(computeHealth().blockedReassignmentCount()).isOne();
  }

  @Test
  void reusesTheResultWhileNothingChanges() {
    builder.replay(createChange(7).setIsr(new int[] {1}).build());

    assertThat(computeHealth()).isSameAs(computeHealth());
  }

  private PartitionHealth computeHealth() {
    return tracker.computeHealth(builder.build());
  }

  private void registerBroker(int brokerId, boolean isFenced) {
    builder.replay(
        new RegisterBrokerRecordBuilder().setBrokerId(brokerId).setFenced(isFenced).build());
  }

  private void setMinIsr(ConfigResource resource, String value) {
    builder.replay(
        new ConfigRecord(resource.type(), resource.name(), "min.insync.replicas", value));
  }

  private static PartitionChangeRecordBuilder createChange(int index) {
    return new PartitionChangeRecordBuilder().setTopicId(TOPIC_ID).setPartitionId(index);
  }
}
