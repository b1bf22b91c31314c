package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Asks where a leader epoch ends, so that the sender can detect truncation. */
@Schema(api = ApiKey.OFFSET_FOR_LEADER_EPOCH, minVersion = 2, maxVersion = 4, flexibleSince = 4)
public record OffsetForLeaderEpochRequest(
    @Field(since = 3, defaultValue = "-2") int replicaId, List<Topic> topics)
    implements Request<OffsetForLeaderEpochResponse> {
  /** The lookups in one topic. */
  public record Topic(String topic, List<Partition> partitions) {}

  /** A lookup of {@code leaderEpoch}, fenced by {@code currentLeaderEpoch}. */
  public record Partition(
      int partition, @Field(defaultValue = "-1") int currentLeaderEpoch, int leaderEpoch) {}
}
