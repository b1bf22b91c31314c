package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of each election in an {@link ElectLeadersRequest}. */
@Schema(api = ApiKey.ELECT_LEADERS, maxVersion = 2, flexibleSince = 2)
public record ElectLeadersResponse(
    int throttleTimeMs, @Field(since = 1) short errorCode, List<Topic> replicaElectionResults)
    implements Response {
  /** The results for one topic. */
  public record Topic(String topic, List<Partition> partitionResult) {}

  /** The result for one partition. */
  public record Partition(int partitionId, short errorCode, @Nullable String errorMessage) {}
}
