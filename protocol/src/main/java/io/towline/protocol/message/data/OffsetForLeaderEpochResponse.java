package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The answer to an {@link OffsetForLeaderEpochRequest}. */
@Schema(api = ApiKey.OFFSET_FOR_LEADER_EPOCH, minVersion = 2, maxVersion = 4, flexibleSince = 4)
public record OffsetForLeaderEpochResponse(int throttleTimeMs, List<Topic> topics)
    implements Response {
  /** The results in one topic. */
  public record Topic(String topic, List<Partition> partitions) {}

  /** The largest epoch that is not above the requested one, and its exclusive end offset. */
  public record Partition(
      short errorCode,
      int partition,
      @Field(defaultValue = "-1") int leaderEpoch,
      @Field(defaultValue = "-1") long endOffset) {}
}
