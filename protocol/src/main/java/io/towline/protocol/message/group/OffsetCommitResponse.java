package io.towline.protocol.message.group;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** The outcome for each committed position. */
@Schema(
    api = ApiKey.OFFSET_COMMIT,
    minVersion = 2,
    maxVersion = 10,
    flexibleSince = 8,
    hasRemovedVersions = true)
public record OffsetCommitResponse(@Field(since = 3) int throttleTimeMs, List<Topic> topics)
    implements Response {
  /** The outcomes in one topic. */
  public record Topic(
      @Field(until = 9) String name,
      @Field(since = 10) Uuid topicId,
      List<PartitionError> partitions) {}
}
