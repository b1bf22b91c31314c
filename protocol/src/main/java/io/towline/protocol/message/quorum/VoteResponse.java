package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** A voter's decision, with its epoch and leader. */
@Schema(api = ApiKey.VOTE, maxVersion = 2, flexibleSince = 0)
public record VoteResponse(
    short errorCode,
    List<Topic> topics,
    @Field(since = 1, tag = 0) List<NodeEndpoint> nodeEndpoints)
    implements Response {
  public record Topic(String topicName, List<Partition> partitions) {}

  public record Partition(
      int partitionIndex, short errorCode, int leaderId, int leaderEpoch, boolean voteGranted) {}
}
