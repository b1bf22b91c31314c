package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** A partition leader's proposals of new in-sync replica sets. */
@Schema(api = ApiKey.ALTER_PARTITION, minVersion = 2, maxVersion = 3, flexibleSince = 0)
public record AlterPartitionRequest(
    int brokerId, @Field(defaultValue = "-1") long brokerEpoch, List<Topic> topics)
    implements Request<AlterPartitionResponse> {
  /** The proposals for one topic. */
  public record Topic(Uuid topicId, List<Partition> partitions) {}

  /** One proposal, with the epochs of the state that it is based on. */
  public record Partition(
      int partitionIndex,
      int leaderEpoch,
      @Field(until = 2) int[] newIsr,
      @Field(since = 3) List<BrokerState> newIsrWithEpochs,
      byte leaderRecoveryState,
      int partitionEpoch) {}

  /** A proposed member, with the broker epoch that the leader saw in its Fetch requests. */
  public record BrokerState(int brokerId, @Field(defaultValue = "-1") long brokerEpoch) {}
}
