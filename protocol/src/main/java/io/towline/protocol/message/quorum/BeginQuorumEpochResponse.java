package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** A voter's epoch and leader after a leader's announcement. */
@Schema(api = ApiKey.BEGIN_QUORUM_EPOCH, maxVersion = 1, flexibleSince = 1)
public record BeginQuorumEpochResponse(
    short errorCode,
    List<Topic> topics,
    @Field(since = 1, tag = 0) List<NodeEndpoint> nodeEndpoints)
    implements Response {
  public record Topic(String topicName, List<Partition> partitions) {}

  public record Partition(int partitionIndex, short errorCode, int leaderId, int leaderEpoch) {}
}
