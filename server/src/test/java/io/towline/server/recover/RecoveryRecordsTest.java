package io.towline.server.recover;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.metadata.ConfigResource;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataImageBuilder;
import io.towline.metadata.Partition;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.metadata.log.BatchReplay;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ConfigRecord;
import io.towline.protocol.metadata.FeatureLevelRecord;
import io.towline.protocol.metadata.PartitionRecordBuilder;
import io.towline.protocol.metadata.TopicRecord;
import io.towline.protocol.record.RecordBatch;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecoveryRecordsTest {
  private static final Uuid TOPIC_ID = new Uuid(7, 7);
  private static final Instant FIRST_TIME = Instant.parse("2027-01-01T00:00:00Z");

  @Test
  void withdrawsTheLeaderOfATopicThatAllowsUncleanElections() {
    MetadataImage recovered = recoverImage(createBackup(), FIRST_TIME, MetadataImage.EMPTY);

    Partition partition = recovered.getTopic(TOPIC_ID).requirePartition(0);
    assertThat(partition.hasLeader()).isFalse();
    assertThat(partition.isr()).isEmpty();
    assertThat(partition.leaderRecoveryState()).isEqualTo(Partition.RECOVERING);
  }

  private static MetadataImage createBackup() {
    MetadataImageBuilder builder = MetadataImage.EMPTY.toBuilder();
    builder.replay(new FeatureLevelRecord("metadata.version", MetadataVersion.LATEST.level()));
    builder.replay(new TopicRecord("orders", TOPIC_ID));
    builder.replay(
        new PartitionRecordBuilder()
            .setTopicId(TOPIC_ID)
            .setPartitionId(0)
            .setReplicas(new int[] {1, 2})
            .setIsr(new int[] {1})
            .setLeader(1)
            .setDirectories(List.of(Uuid.ZERO, Uuid.ZERO))
            .build());
    builder.replay(
        new ConfigRecord(ConfigResource.TOPIC, "orders", "unclean.leader.election.enable", "true"));
    return builder.build().withEndOffset(0);
  }

  @Test
  void secondRestoreWithAWrongClockExceedsTheCountersOfAComparedDirectory() {
    MetadataImage backup = createBackup();
    MetadataImage first = recoverImage(backup, FIRST_TIME, MetadataImage.EMPTY);

    MetadataImage second = recoverImage(backup, FIRST_TIME.minus(Duration.ofDays(1)), first);

    Partition before = first.getTopic(TOPIC_ID).requirePartition(0);
    Partition after = second.getTopic(TOPIC_ID).requirePartition(0);
    assertThat(after.leaderEpoch()).isGreaterThan(before.leaderEpoch());
    assertThat(after.partitionEpoch()).isGreaterThan(before.partitionEpoch());
    assertThat(second.nextProducerId()).isGreaterThan(first.nextProducerId());
  }

  /** Returns {@code backup} after a recovery at {@code now} that has compared {@code other}. */
  static MetadataImage recoverImage(MetadataImage backup, Instant now, MetadataImage other) {
    var records = new RecoveryRecords(backup, now);
    records.raiseCountersAbove(other);
    MetadataImageBuilder recovered = backup.toBuilder();
    for (ByteBuffer batch : records.buildBatches()) {
      BatchReplay.replayLogBatch(recovered, RecordBatch.wrap(batch));
    }
    return recovered.build().withEndOffset(0);
  }
}
