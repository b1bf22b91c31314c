package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;

/** Says which moves of an {@link AlterReplicaLogDirsRequest} have started. */
@Schema(api = ApiKey.ALTER_REPLICA_LOG_DIRS, minVersion = 1, maxVersion = 2, flexibleSince = 2)
public record AlterReplicaLogDirsResponse(int throttleTimeMs, List<Topic> results)
    implements Response {
  /** The results in one topic. */
  public record Topic(String topicName, List<Partition> partitions) {}

  /** The result for one replica. */
  public record Partition(int partitionIndex, short errorCode) {}
}
