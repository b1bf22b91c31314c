package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result for each topic in a {@link CreateTopicsRequest}. */
@Schema(
    api = ApiKey.CREATE_TOPICS,
    minVersion = 2,
    maxVersion = 7,
    flexibleSince = 5,
    hasRemovedVersions = true)
public record CreateTopicsResponse(@Field(since = 2) int throttleTimeMs, List<Topic> topics)
    implements Response {
  /** An error, or the created topic. */
  public record Topic(
      String name,
      @Field(since = 7) Uuid topicId,
      short errorCode,
      @Field(since = 1) @Nullable String errorMessage,
      @Field(since = 5, tag = 0) short topicConfigErrorCode,
      @Field(since = 5, defaultValue = "-1") int numPartitions,
      @Field(since = 5, defaultValue = "-1") short replicationFactor,
      @Field(since = 5) @Nullable List<ConfigEntry> configs) {}

  /** One effective configuration value. */
  public record ConfigEntry(
      String name,
      @Nullable String value,
      boolean readOnly,
      @Field(defaultValue = "-1") byte configSource,
      boolean isSensitive) {}
}
