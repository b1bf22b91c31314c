package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result for each partition in an {@link AlterPartitionReassignmentsRequest}. */
@Schema(api = ApiKey.ALTER_PARTITION_REASSIGNMENTS, maxVersion = 1, flexibleSince = 0)
public record AlterPartitionReassignmentsResponse(
    int throttleTimeMs,
    @Field(since = 1, defaultValue = "true") boolean allowReplicationFactorChange,
    short errorCode,
    @Nullable String errorMessage,
    List<Topic> responses)
    implements ControllerResponse {
  /** The results for one topic. */
  public record Topic(String name, List<Partition> partitions) {}

  /** The result for one partition. */
  public record Partition(int partitionIndex, short errorCode, @Nullable String errorMessage) {}
}
