package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Starts, changes or cancels partition reassignments. */
@Schema(api = ApiKey.ALTER_PARTITION_REASSIGNMENTS, maxVersion = 1, flexibleSince = 0)
public record AlterPartitionReassignmentsRequest(
    @Field(defaultValue = "60000") int timeoutMs,
    @Field(since = 1, defaultValue = "true") boolean allowReplicationFactorChange,
    List<Topic> topics)
    implements Request<AlterPartitionReassignmentsResponse> {
  /** The changes for one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** A partition's target replicas, or null to cancel its reassignment. */
  public record Partition(
      int partitionIndex, @Field(defaultValue = "null") int @Nullable [] replicas) {}
}
