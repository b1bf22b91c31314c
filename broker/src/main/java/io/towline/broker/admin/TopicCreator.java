package io.towline.broker.admin;

import io.towline.broker.forward.Forwarder;
import io.towline.config.Config;
import io.towline.config.Setting;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.CreateTopicsResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates topics in the background, for clients that ask again until they exist. Thread-safe. */
@SuppressWarnings("FutureReturnValueIgnored") // The outcome is logged; clients retry.
public final class TopicCreator {
  private static final Logger LOG = LoggerFactory.getLogger(TopicCreator.class);
  private static final int TIMEOUT_MS = 30_000;
  private static final int MAX_PENDING_TOPICS = 10_000;

  /** Unless the broker's own file sets these keys, -1 leaves the choice to the controller. */
  private static final Setting<Integer> PARTITION_COUNT =
      Setting.defineInt("num.partitions", -1, -1, "");

  private static final Setting<Integer> REPLICATION_FACTOR =
      Setting.defineInt("default.replication.factor", -1, -1, "");

  private final Forwarder forwarder;

  private final int partitionCount;
  private final short replicationFactor;
  private final Set<String> pendingNames = ConcurrentHashMap.newKeySet();

  public TopicCreator(Config config, Forwarder forwarder) {
    this.forwarder = forwarder;
    partitionCount = config.get(PARTITION_COUNT);
    replicationFactor = (short) Math.min(Short.MAX_VALUE, config.get(REPLICATION_FACTOR));
  }

  /** Creates {@code topic} with the broker's own permissions, unless that is in progress. */
  public void createInternal(CreateTopicsRequest.Topic topic) {
    createTopics(
        List.of(topic),
        request ->
            forwarder.sendAsBroker(
                request,
                response ->
                    response.topics().stream()
                        .anyMatch(
                            result -> result.errorCode() == ErrorCode.NOT_CONTROLLER.code())));
  }

  /** Creates topics with default settings, with the permissions and quota of a client. */
  void createForClient(List<String> names, Exchange<?, ?> origin) {
    createAsClient(
        names.stream()
            .map(name ->
                new CreateTopicsRequest.Topic(
                    name, partitionCount, replicationFactor, List.of(), List.of()))
            .toList(),
        origin);
  }

  /** Creates {@code topics} with the permissions and quota of a client. */
  public void createAsClient(List<CreateTopicsRequest.Topic> topics, Exchange<?, ?> origin) {
    createTopics(topics, request -> forwarder.sendAsClient(request, origin));
  }

  private void createTopics(
      List<CreateTopicsRequest.Topic> candidates,
      Function<CreateTopicsRequest, CompletableFuture<CreateTopicsResponse>> sender) {
    var topics = new ArrayList<CreateTopicsRequest.Topic>();
    for (CreateTopicsRequest.Topic topic : candidates) {
      if (pendingNames.size() < MAX_PENDING_TOPICS && pendingNames.add(topic.name())) {
        topics.add(topic);
      }
    }
    if (topics.isEmpty()) {
      return;
    }

    sender
        .apply(new CreateTopicsRequest(topics, TIMEOUT_MS, false))
        .whenComplete((response, failure) -> {
          topics.forEach(topic -> pendingNames.remove(topic.name()));
          if (failure != null) {
            LOG.warn(
                "Cannot create {} topics automatically: {}", topics.size(), failure.getMessage());
            return;
          }
          for (CreateTopicsResponse.Topic result : response.topics()) {
            ErrorCode error = ErrorCode.forCode(result.errorCode());
            if (error != ErrorCode.NONE && error != ErrorCode.TOPIC_ALREADY_EXISTS) {
              LOG.warn(
                  "Cannot create topic {} automatically: {}: {}",
                  result.name(),
                  error,
                  result.errorMessage());
            }
          }
        });
  }
}
