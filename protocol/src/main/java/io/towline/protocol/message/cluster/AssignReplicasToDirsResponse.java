package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** The result for each replica in an {@link AssignReplicasToDirsRequest}. */
@Schema(api = ApiKey.ASSIGN_REPLICAS_TO_DIRS, flexibleSince = 0)
public record AssignReplicasToDirsResponse(
    int throttleTimeMs, short errorCode, List<Directory> directories)
    implements ControllerResponse {
  /** The results for one directory. */
  public record Directory(Uuid id, List<Topic> topics) {}

  /** The results for one topic. */
  public record Topic(Uuid topicId, List<Partition> partitions) {}

  /** The result for one replica. */
  public record Partition(int partitionIndex, short errorCode) {}
}
