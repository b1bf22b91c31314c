package io.towline.protocol.message.client;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The live brokers and the requested topics. */
@Schema(api = ApiKey.METADATA, maxVersion = 13, flexibleSince = 9)
public record MetadataResponse(
    @Field(since = 3) int throttleTimeMs,
    List<Broker> brokers,
    @Field(since = 2, defaultValue = "null") @Nullable String clusterId,
    @Field(since = 1, defaultValue = "-1") int controllerId,
    List<Topic> topics,
    @Field(since = 8, until = 10, defaultValue = "-2147483648") int clusterAuthorizedOperations,
    @Field(since = 13) short errorCode)
    implements Response {
  /** A broker's endpoint on the listener that received the request. */
  public record Broker(
      int nodeId,
      String host,
      int port,
      @Field(since = 1, defaultValue = "null") @Nullable String rack) {}

  /** A topic and its partitions. */
  public record Topic(
      short errorCode,
      @Field(nullableSince = 12) @Nullable String name,
      @Field(since = 10) Uuid topicId,
      @Field(since = 1) boolean isInternal,
      List<Partition> partitions,
      @Field(since = 8, defaultValue = "-2147483648") int topicAuthorizedOperations) {}

  /** A partition's leader and replicas. */
  public record Partition(
      short errorCode,
      int partitionIndex,
      int leaderId,
      @Field(since = 7, defaultValue = "-1") int leaderEpoch,
      int[] replicaNodes,
      int[] isrNodes,
      @Field(since = 5) int[] offlineReplicas) {}
}
