package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The leader's view of voters and observers. */
@Schema(api = ApiKey.DESCRIBE_QUORUM, maxVersion = 2, flexibleSince = 0)
public record DescribeQuorumResponse(
    short errorCode,
    @Field(since = 2) @Nullable String errorMessage,
    List<Topic> topics,
    @Field(since = 2) List<Node> nodes)
    implements Response {
  public record Topic(String topicName, List<Partition> partitions) {}

  public record Partition(
      int partitionIndex,
      short errorCode,
      @Field(since = 2) @Nullable String errorMessage,
      int leaderId,
      int leaderEpoch,
      long highWatermark,
      List<ReplicaState> currentVoters,
      List<ReplicaState> observers) {}

  public record ReplicaState(
      int replicaId,
      @Field(since = 2) Uuid replicaDirectoryId,
      long logEndOffset,
      @Field(since = 1, defaultValue = "-1") long lastFetchTimestamp,
      @Field(since = 1, defaultValue = "-1") long lastCaughtUpTimestamp) {}

  public record Node(int nodeId, List<Listener> listeners) {}
}
