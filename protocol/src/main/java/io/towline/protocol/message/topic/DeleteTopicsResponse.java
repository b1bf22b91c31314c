package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result for each topic in a {@link DeleteTopicsRequest}. */
@Schema(
    api = ApiKey.DELETE_TOPICS,
    minVersion = 1,
    maxVersion = 6,
    flexibleSince = 4,
    hasRemovedVersions = true)
public record DeleteTopicsResponse(@Field(since = 1) int throttleTimeMs, List<Topic> responses)
    implements Response {
  /** The result for one topic. */
  public record Topic(
      @Field(nullableSince = 6) @Nullable String name,
      @Field(since = 6) Uuid topicId,
      short errorCode,
      @Field(since = 5, defaultValue = "null") @Nullable String errorMessage) {}
}
