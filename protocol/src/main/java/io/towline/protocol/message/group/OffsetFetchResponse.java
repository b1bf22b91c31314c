package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Committed positions. */
@Schema(api = ApiKey.OFFSET_FETCH, minVersion = 1, maxVersion = 10, flexibleSince = 6)
public record OffsetFetchResponse(
    @Field(since = 3) int throttleTimeMs,
    @Field(until = 7) List<NamedTopic> topics,
    @Field(since = 2, until = 7) short errorCode,
    @Field(since = 8) List<Group> groups)
    implements Response {
  /** The positions of one group. */
  public record Group(String groupId, List<Topic> topics, short errorCode) {}

  /** The positions in one topic, up to version 7. */
  public record NamedTopic(String name, List<Partition> partitions) {}

  /** The positions in one topic. */
  public record Topic(
      @Field(until = 9) String name, @Field(since = 10) Uuid topicId, List<Partition> partitions) {}

  /** The position in one partition; the offset is -1 if there is none. */
  public record Partition(
      int partitionIndex,
      long committedOffset,
      @Field(since = 5, defaultValue = "-1") int committedLeaderEpoch,
      @Nullable String metadata,
      short errorCode) {
    public static Partition ofNoOffset(int partitionIndex, ErrorCode error) {
      return new Partition(partitionIndex, -1, -1, "", error.code());
    }
  }
}
