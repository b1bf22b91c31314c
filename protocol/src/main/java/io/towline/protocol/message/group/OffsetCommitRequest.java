package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Saves a group's positions. */
@Schema(
    api = ApiKey.OFFSET_COMMIT,
    minVersion = 2,
    maxVersion = 10,
    flexibleSince = 8,
    hasRemovedVersions = true)
public record OffsetCommitRequest(
    String groupId,
    @Field(since = 1, defaultValue = "-1") int generationIdOrMemberEpoch,
    @Field(since = 1) String memberId,
    @Field(since = 7, defaultValue = "null") @Nullable String groupInstanceId,
    @Field(since = 2, until = 4, defaultValue = "-1") long retentionTimeMs,
    List<Topic> topics)
    implements Request<OffsetCommitResponse> {
  /** The positions in one topic. */
  public record Topic(
      @Field(until = 9) String name, @Field(since = 10) Uuid topicId, List<Partition> partitions) {}

  /** The position in one partition. */
  public record Partition(
      int partitionIndex,
      long committedOffset,
      @Field(since = 6, defaultValue = "-1") int committedLeaderEpoch,
      @Field(since = 1, until = 1, defaultValue = "-1") long commitTimestamp,
      @Nullable String committedMetadata) {
    public Partition(
        int partitionIndex,
        long committedOffset,
        int committedLeaderEpoch,
        @Nullable String committedMetadata) {
      this(partitionIndex, committedOffset, committedLeaderEpoch, -1, committedMetadata);
    }
  }
}
