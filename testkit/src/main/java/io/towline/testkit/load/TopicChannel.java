package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.testkit.history.Event.Outcome;
import io.towline.testkit.history.Event.TopicAction;
import io.towline.testkit.history.Event.TopicOperation;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Sends topic operations to one node, each once, and records them. */
final class TopicChannel {
  /** Long enough to receive the answer of a node that was paused. */
  private static final int TIMEOUT_MS = 12_000;

  /** The arguments of a {@link TopicOperation}. */
  record Change(String topic, TopicAction action, int partitionCount, boolean validateOnly) {}

  private final HistoryWriter history;
  private final int nodeId;
  private final boolean isBroker;
  private final boolean hasStockController;
  private final NodeChannel channel;

  TopicChannel(Target target, int nodeId, HistoryWriter history) {
    this.history = history;
    this.nodeId = nodeId;
    isBroker = target.brokers().containsKey(nodeId);
    hasStockController = !target.stockControllerIds().isEmpty();
    channel = target.createChannel(nodeId, Duration.ofMillis(TIMEOUT_MS));
  }

  static CreateTopicsRequest.Topic describeTopic(
      String name, int partitionCount, int replicaCount) {
    return new CreateTopicsRequest.Topic(
        name, partitionCount, (short) replicaCount, List.of(), List.of());
  }

  boolean connect() {
    return channel.connect();
  }

  void close() {
    channel.close();
  }

  /** Sends and records {@code change}. A new topic has one replica. */
  Outcome applyChange(Change change) {
    long startMicros = history.getTimeMicros();
    return recordChange(change, sendChange(change), startMicros);
  }

  /** Returns each topic's error, or an empty map without a response. Records nothing. */
  Map<String, ErrorCode> createTopics(
      List<CreateTopicsRequest.Topic> topics, boolean validateOnly) {
    var errors = new HashMap<String, ErrorCode>();
    channel.send(new CreateTopicsRequest(topics, TIMEOUT_MS, validateOnly), 7).stream()
        .flatMap(response -> response.topics().stream())
        .forEach(result -> errors.put(result.name(), ErrorCode.forCode(result.errorCode())));
    return errors;
  }

  Outcome recordChange(Change change, Optional<ErrorCode> reply, long startMicros) {
    ErrorCode error = reply.orElse(ErrorCode.NETWORK_EXCEPTION);
    Outcome outcome = classifyError(error);
    // A stock controller's refusal has no effect, and as an unknown outcome it would weaken the
    // check.
    if (isBroker || !hasStockController || error != ErrorCode.INVALID_REPLICATION_FACTOR) {
      history.append(
          new TopicOperation(
              change.topic(),
              change.action(),
              change.partitionCount(),
              change.validateOnly(),
              nodeId,
              isBroker,
              outcome,
              startMicros,
              history.getTimeMicros()));
    }
    return outcome;
  }

  private Optional<ErrorCode> sendChange(Change change) {
    String topic = change.topic();
    return switch (change.action()) {
      case CREATE ->
          Optional.ofNullable(
              createTopics(
                      List.of(describeTopic(topic, change.partitionCount(), 1)),
                      change.validateOnly())
                  .get(topic));
      case DELETE ->
          channel
              .send(new DeleteTopicsRequest(List.of(), List.of(topic), TIMEOUT_MS), 5)
              .map(response -> ErrorCode.forCode(response.responses().getFirst().errorCode()));
      case GROW -> {
        var grown = new CreatePartitionsRequest.Topic(topic, change.partitionCount(), null);
        yield channel
            .send(new CreatePartitionsRequest(List.of(grown), TIMEOUT_MS, change.validateOnly()), 3)
            .map(response -> ErrorCode.forCode(response.results().getFirst().errorCode()));
      }
    };
  }

  private Outcome classifyError(ErrorCode error) {
    return switch (error) {
      case NONE -> Outcome.SUCCESS;
      case TOPIC_ALREADY_EXISTS -> Outcome.TOPIC_EXISTS;
      case UNKNOWN_TOPIC_OR_PARTITION -> Outcome.NO_SUCH_TOPIC;
      case INVALID_PARTITIONS -> Outcome.TOO_FEW_PARTITIONS;
      case NOT_CONTROLLER -> isBroker ? Outcome.UNKNOWN : Outcome.NOT_CONTROLLER;
      default -> {
        // Stock's answer while every broker is fenced, which the history does not show. A stock
        // broker may have resent a request that had succeeded.
        boolean isStockRefusal =
            hasStockController && error == ErrorCode.INVALID_REPLICATION_FACTOR;
        if (!error.isRetriable() && !isStockRefusal) {
          history.appendFailure("topic client of node " + nodeId, error);
        }
        yield Outcome.UNKNOWN;
      }
    };
  }
}
