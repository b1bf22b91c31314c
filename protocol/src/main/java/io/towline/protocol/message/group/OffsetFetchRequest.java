package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for the positions of one group or, from version 8, of several. Null topics mean all. */
@Schema(api = ApiKey.OFFSET_FETCH, minVersion = 1, maxVersion = 10, flexibleSince = 6)
public record OffsetFetchRequest(
    @Field(until = 7) String groupId,
    @Field(until = 7, nullableSince = 2) @Nullable List<NamedTopic> topics,
    @Field(since = 8) List<Group> groups,
    @Field(since = 7) boolean requireStable)
    implements Request<OffsetFetchResponse> {
  /** A group, and the member that asks, if any. */
  public record Group(
      String groupId,
      @Field(since = 9, defaultValue = "null") @Nullable String memberId,
      @Field(since = 9, defaultValue = "-1") int memberEpoch,
      @Nullable List<Topic> topics) {}

  /** Partitions of one topic, up to version 7. */
  public record NamedTopic(String name, int[] partitionIndexes) {}

  /** Partitions of one topic. */
  public record Topic(
      @Field(until = 9) String name, @Field(since = 10) Uuid topicId, int[] partitionIndexes) {}
}
