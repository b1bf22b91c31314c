package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Announces a leader's resignation and ranks its successors. */
@Schema(api = ApiKey.END_QUORUM_EPOCH, maxVersion = 1, flexibleSince = 1)
public record EndQuorumEpochRequest(
    @Field(defaultValue = "null") @Nullable String clusterId,
    List<Topic> topics,
    @Field(since = 1) List<Listener> leaderEndpoints)
    implements Request<EndQuorumEpochResponse> {
  public record Topic(String topicName, List<Partition> partitions) {}

  public record Partition(
      int partitionIndex,
      int leaderId,
      int leaderEpoch,
      @Field(until = 0) int[] preferredSuccessors,
      @Field(since = 1) List<Candidate> preferredCandidates) {}

  public record Candidate(int candidateId, Uuid candidateDirectoryId) {}
}
