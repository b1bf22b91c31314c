package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Looks up offsets by timestamp, or the bounds of a log. */
@Schema(api = ApiKey.LIST_OFFSETS, minVersion = 1, maxVersion = 11, flexibleSince = 6)
public record ListOffsetsRequest(
    int replicaId,
    @Field(since = 2) byte isolationLevel,
    List<Topic> topics,
    @Field(since = 10) int timeoutMs)
    implements Request<ListOffsetsResponse> {
  public static final long LATEST = -1;
  public static final long EARLIEST = -2;
  public static final long MAX_TIMESTAMP = -3;
  public static final long EARLIEST_LOCAL = -4;
  public static final long LATEST_TIERED = -5;
  public static final long EARLIEST_PENDING_UPLOAD = -6;

  /** The lookups in one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** One lookup; a negative {@code timestamp} is one of this request's constants. */
  public record Partition(
      int partitionIndex,
      @Field(since = 4, defaultValue = "-1") int currentLeaderEpoch,
      long timestamp) {}
}
