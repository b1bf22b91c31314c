package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists reassignments in progress. A null list selects every partition. */
@Schema(api = ApiKey.LIST_PARTITION_REASSIGNMENTS, flexibleSince = 0)
public record ListPartitionReassignmentsRequest(
    @Field(defaultValue = "60000") int timeoutMs,
    @Field(defaultValue = "null") @Nullable List<Topic> topics)
    implements Request<ListPartitionReassignmentsResponse> {
  /** Partitions of one topic. */
  public record Topic(String name, int[] partitionIndexes) {}
}
