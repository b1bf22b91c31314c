package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** The offsets that a {@link ListOffsetsRequest} found. */
@Schema(api = ApiKey.LIST_OFFSETS, minVersion = 1, maxVersion = 11, flexibleSince = 6)
public record ListOffsetsResponse(@Field(since = 2) int throttleTimeMs, List<Topic> topics)
    implements Response {
  /** The results in one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** One result; {@code offset} is -1 if no record matches. */
  public record Partition(
      int partitionIndex,
      short errorCode,
      @Field(defaultValue = "-1") long timestamp,
      @Field(defaultValue = "-1") long offset,
      @Field(since = 4, defaultValue = "-1") int leaderEpoch) {}
}
