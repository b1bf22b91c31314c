package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** Reports the log directory in which a broker keeps each replica. */
@Schema(api = ApiKey.ASSIGN_REPLICAS_TO_DIRS, flexibleSince = 0)
public record AssignReplicasToDirsRequest(
    int brokerId, @Field(defaultValue = "-1") long brokerEpoch, List<Directory> directories)
    implements Request<AssignReplicasToDirsResponse> {
  /** The replicas in one directory. */
  public record Directory(Uuid id, List<Topic> topics) {}

  /** The replicas of one topic. */
  public record Topic(Uuid topicId, List<Partition> partitions) {}

  /** One replica. */
  public record Partition(int partitionIndex) {}
}
