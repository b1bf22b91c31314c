package io.towline.protocol.message.data;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;

/** Moves replicas between the log directories of one broker. */
@Schema(api = ApiKey.ALTER_REPLICA_LOG_DIRS, minVersion = 1, maxVersion = 2, flexibleSince = 2)
public record AlterReplicaLogDirsRequest(List<Directory> dirs)
    implements Request<AlterReplicaLogDirsResponse> {
  /** A destination, by absolute path. */
  public record Directory(String path, List<Topic> topics) {}

  /** The partitions of one topic. */
  public record Topic(String name, int[] partitions) {}
}
