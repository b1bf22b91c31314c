package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for a binding vote or a pre-vote. */
@Schema(api = ApiKey.VOTE, maxVersion = 2, flexibleSince = 0)
public record VoteRequest(
    @Field(defaultValue = "null") @Nullable String clusterId,
    @Field(since = 1, defaultValue = "-1") int voterId,
    List<Topic> topics)
    implements Request<VoteResponse> {
  public record Topic(String topicName, List<Partition> partitions) {}

  public record Partition(
      int partitionIndex,
      int replicaEpoch,
      int replicaId,
      @Field(since = 1) Uuid replicaDirectoryId,
      @Field(since = 1) Uuid voterDirectoryId,
      int lastOffsetEpoch,
      long lastOffset,
      @Field(since = 2) boolean preVote) {}
}
