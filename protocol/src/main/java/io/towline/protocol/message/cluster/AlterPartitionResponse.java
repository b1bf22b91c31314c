package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** The committed state of each partition in an {@link AlterPartitionRequest}. */
@Schema(api = ApiKey.ALTER_PARTITION, minVersion = 2, maxVersion = 3, flexibleSince = 0)
public record AlterPartitionResponse(int throttleTimeMs, short errorCode, List<Topic> topics)
    implements ControllerResponse {
  /** The results for one topic. */
  public record Topic(Uuid topicId, List<Partition> partitions) {}

  /** An error, or the partition's state after the change. */
  public record Partition(
      int partitionIndex,
      short errorCode,
      int leaderId,
      int leaderEpoch,
      int[] isr,
      byte leaderRecoveryState,
      int partitionEpoch) {}
}
