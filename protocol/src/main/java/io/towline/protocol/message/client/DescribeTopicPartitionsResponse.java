package io.towline.protocol.message.client;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One page of partitions. */
@Schema(api = ApiKey.DESCRIBE_TOPIC_PARTITIONS, flexibleSince = 0)
public record DescribeTopicPartitionsResponse(
    int throttleTimeMs,
    List<Topic> topics,
    @Field(defaultValue = "null") @Nullable PartitionCursor nextCursor)
    implements Response {
  /** A topic and its partitions in this page. */
  public record Topic(
      short errorCode,
      @Nullable String name,
      Uuid topicId,
      boolean isInternal,
      List<Partition> partitions,
      @Field(defaultValue = "-2147483648") int topicAuthorizedOperations) {}

  /** A partition's leader and replicas. */
  public record Partition(
      short errorCode,
      int partitionIndex,
      int leaderId,
      @Field(defaultValue = "-1") int leaderEpoch,
      int[] replicaNodes,
      int[] isrNodes,
      @Field(defaultValue = "null") int @Nullable [] eligibleLeaderReplicas,
      @Field(defaultValue = "null") int @Nullable [] lastKnownElr,
      int[] offlineReplicas) {}
}
