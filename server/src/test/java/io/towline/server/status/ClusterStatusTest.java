package io.towline.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponseBuilder;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.RegisterBrokerRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  @Test
  void requiresARecentFetchFromAMajority() {
    assertThat(hasMajority(60_000)).isTrue();
    assertThat(hasMajority(60_000, 59_500, -1)).isTrue();
    assertThat(hasMajority(60_000, 57_000, -1)).isFalse();
    assertThat(hasMajority(60_000, 59_500, 50_000, 50_000)).isFalse();
  }

  @Test
  void metadataVersionIsUnknownWithoutMetadata() {
    var quorum = new DescribeQuorumResponseBuilder.Partition().build();

    assertThat(
            ClusterStatus.create(quorum, MetadataImage.EMPTY, PartitionHealth.HEALTHY)
                .metadataVersion())
        .isEqualTo("unknown");
  }

  @Test
  void findsOfflineDirectoriesAndCopyingReplicas() {
    var online = new Uuid(7, 1);
    var offline = new Uuid(8, 8);
    var topicId = new Uuid(9, 9);
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new FeatureLevelRecord("metadata.version", (short) 21));
    for (int brokerId = 1; brokerId <= 2; brokerId++) {
      builder.replay(
          new RegisterBrokerRecordBuilder()
              .setBrokerId(brokerId)
              .setLogDirs(List.of(new Uuid(7, brokerId)))
              .build());
    }
    builder.replay(new TopicRecord("orders", topicId));
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(topicId)
            .setPartitionId(0)
            .setReplicas(new int[] {1, 2})
            .setIsr(new int[] {1})
            .setLeader(1)
            .setAddingReplicas(new int[] {2})
            .setDirectories(List.of(online, offline))
            .build());

    ClusterStatus status =
        ClusterStatus.create(
            new DescribeQuorumResponseBuilder.Partition().build(),
            builder.build(),
            new HealthTracker(null).computeHealth(builder.build()));

    assertThat(status.brokers().getFirst().offlineDirectories()).isEmpty();
    assertThat(status.brokers().getLast().offlineDirectories()).containsExactly(offline);
    assertThat(status.partitions().copyingReplicas()).isEqualTo(1);
  }

  private static boolean hasMajority(long... fetchTimesMs) {
    return ClusterStatus.hasMajority(
        new DescribeQuorumResponseBuilder.Partition()
            .setCurrentVoters(
                IntStream.range(0, fetchTimesMs.length)
                    .mapToObj(id ->
                        new DescribeQuorumResponse.ReplicaState(
                            id, Uuid.ZERO, 0, fetchTimesMs[id], fetchTimesMs[id]))
                    .toList())
            .build());
  }
}
