package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates topics. */
@Schema(
    api = ApiKey.CREATE_TOPICS,
    minVersion = 2,
    maxVersion = 7,
    flexibleSince = 5,
    hasRemovedVersions = true)
public record CreateTopicsRequest(
    List<Topic> topics,
    @Field(defaultValue = "60000") int timeoutMs,
    @Field(since = 1) boolean validateOnly)
    implements Request<CreateTopicsResponse> {
  /** A new topic. A count of -1 selects the default, and is required with manual assignments. */
  public record Topic(
      String name,
      int numPartitions,
      short replicationFactor,
      List<Assignment> assignments,
      List<ConfigEntry> configs) {}

  /** The replicas of one partition, preferred leader first. */
  public record Assignment(int partitionIndex, int[] brokerIds) {}

  /** One topic-level override. */
  public record ConfigEntry(String name, @Nullable String value) {}
}
