package io.towline.protocol.message.topic;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Deletes topics. */
@Schema(
    api = ApiKey.DELETE_TOPICS,
    minVersion = 1,
    maxVersion = 6,
    flexibleSince = 4,
    hasRemovedVersions = true)
public record DeleteTopicsRequest(
    @Field(since = 6) List<Topic> topics, @Field(until = 5) List<String> topicNames, int timeoutMs)
    implements Request<DeleteTopicsResponse> {
  /** A topic, given by either its name or its id. */
  public record Topic(@Field(defaultValue = "null") @Nullable String name, Uuid topicId) {}

  /** Returns the topics of any version in the form of the latest. */
  public List<Topic> listReferences() {
    return Stream.concat(
            topics.stream(), topicNames.stream().map(name -> new Topic(name, Uuid.ZERO)))
        .toList();
  }
}
