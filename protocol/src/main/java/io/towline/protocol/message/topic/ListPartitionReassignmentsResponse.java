package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reassignments in progress. */
@Schema(api = ApiKey.LIST_PARTITION_REASSIGNMENTS, flexibleSince = 0)
public record ListPartitionReassignmentsResponse(
    int throttleTimeMs, short errorCode, @Nullable String errorMessage, List<Topic> topics)
    implements Response {
  /** The reassignments of one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** One reassignment. */
  public record Partition(
      int partitionIndex, int[] replicas, int[] addingReplicas, int[] removingReplicas) {}
}
