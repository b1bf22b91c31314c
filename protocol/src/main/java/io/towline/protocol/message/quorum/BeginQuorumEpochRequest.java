package io.towline.protocol.message.quorum;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Announces an elected leader to a voter. */
@Schema(api = ApiKey.BEGIN_QUORUM_EPOCH, maxVersion = 1, flexibleSince = 1)
public record BeginQuorumEpochRequest(
    @Field(defaultValue = "null") @Nullable String clusterId,
    @Field(since = 1, defaultValue = "-1") int voterId,
    List<Topic> topics,
    @Field(since = 1) List<Listener> leaderEndpoints)
    implements Request<BeginQuorumEpochResponse> {
  public record Topic(String topicName, List<Partition> partitions) {}

  public record Partition(
      int partitionIndex, @Field(since = 1) Uuid voterDirectoryId, int leaderId, int leaderEpoch) {}
}
