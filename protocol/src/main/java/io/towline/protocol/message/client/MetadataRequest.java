package io.towline.protocol.message.client;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks for brokers and partitions. Null topics, or none in version 0, select all topics. */
@Schema(api = ApiKey.METADATA, maxVersion = 13, flexibleSince = 9)
public record MetadataRequest(
    @Field(nullableSince = 1) @Nullable List<Topic> topics,
    @Field(since = 4, defaultValue = "true") boolean allowAutoTopicCreation,
    @Field(since = 8, until = 10) boolean includeClusterAuthorizedOperations,
    @Field(since = 8) boolean includeTopicAuthorizedOperations)
    implements Request<MetadataResponse> {
  /** A topic, selected by id or by name. */
  public record Topic(
      @Field(since = 10) Uuid topicId, @Field(nullableSince = 10) @Nullable String name) {}
}
