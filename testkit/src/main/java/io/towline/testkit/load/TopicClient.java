package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.topic.CreatePartitionsRequest;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.protocol.message.topic.DeleteTopicsRequest;
import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.Outcome;
import io.towline.testkit.history.Event.TopicAction;
import io.towline.testkit.history.Event.TopicOperation;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Creates, grows and deletes a topic through one node, in a race with the clients of all other
 * nodes. The topic's name changes as operations accumulate, which bounds the checker's search.
 */
final class TopicClient implements Client {
  private static final List<TopicAction> ACTIONS = List.of(TopicAction.values());
  private static final int OPERATIONS_PER_TOPIC = 40;
  private static final int MAX_PARTITION_COUNT = 4;
  private static final int MAX_INTERVAL_MS = 400;

  /** Long enough to receive the answer of a node that was paused. */
  private static final int TIMEOUT_MS = 12_000;

  private final HistoryWriter history;
  private final AtomicInteger sharedOperationCount;
  private final int nodeId;
  private final boolean isBroker;
  private final NodeChannel channel;

  TopicClient(
      Target target, int nodeId, AtomicInteger sharedOperationCount, HistoryWriter history) {
    this.history = history;
    this.sharedOperationCount = sharedOperationCount;
    this.nodeId = nodeId;
    isBroker = target.brokers().containsKey(nodeId);
    channel = target.createChannel(nodeId, Duration.ofMillis(TIMEOUT_MS));
  }

  @Override
  public void runStep() {
    var random = ThreadLocalRandom.current();
    // Direct requests allow the stricter check, so they are the majority.
    Waits.sleep(Duration.ofMillis(random.nextInt(MAX_INTERVAL_MS) / (isBroker ? 1 : 8)));
    if (!channel.connect()) {
      return;
    }
    String topic = "race-" + sharedOperationCount.get() / OPERATIONS_PER_TOPIC;
    TopicAction action = ACTIONS.get(random.nextInt(ACTIONS.size()));
    int partitionCount = action == TopicAction.DELETE ? 0 : 1 + random.nextInt(MAX_PARTITION_COUNT);
    boolean validateOnly = action != TopicAction.DELETE && random.nextInt(3) > 0;
    long startMicros = history.getTimeMicros();
    ErrorCode error =
        sendRequest(topic, action, partitionCount, validateOnly)
            .map(ErrorCode::forCode)
            .orElse(ErrorCode.NETWORK_EXCEPTION);
    if (error == ErrorCode.INVALID_REPLICATION_FACTOR && !isBroker) {
      // The correct answer while every broker is fenced, which the history does not show.
      return;
    }
    Outcome outcome = classifyError(error);
    if (outcome != Outcome.UNKNOWN) {
      sharedOperationCount.incrementAndGet();
    }
    history.append(
        new TopicOperation(
            topic,
            action,
            partitionCount,
            validateOnly,
            nodeId,
            isBroker,
            outcome,
            startMicros,
            history.getTimeMicros()));
    if (outcome == Outcome.UNKNOWN) {
      Waits.sleep(Duration.ofMillis(MAX_INTERVAL_MS));
    }
  }

  @Override
  public void close() {
    channel.close();
  }

  private Optional<Short> sendRequest(
      String topic, TopicAction action, int partitionCount, boolean validateOnly) {
    return switch (action) {
      case CREATE -> {
        var created =
            new CreateTopicsRequest.Topic(topic, partitionCount, (short) 1, List.of(), List.of());
        yield channel
            .send(new CreateTopicsRequest(List.of(created), TIMEOUT_MS, validateOnly), 7)
            .map(response -> response.topics().getFirst().errorCode());
      }
      case DELETE ->
          channel
              .send(new DeleteTopicsRequest(List.of(), List.of(topic), TIMEOUT_MS), 5)
              .map(response -> response.responses().getFirst().errorCode());
      case GROW -> {
        var grown = new CreatePartitionsRequest.Topic(topic, partitionCount, null);
        yield channel
            .send(new CreatePartitionsRequest(List.of(grown), TIMEOUT_MS, validateOnly), 3)
            .map(response -> response.results().getFirst().errorCode());
      }
    };
  }

  private Outcome classifyError(ErrorCode error) {
    return switch (error) {
      case NONE -> Outcome.SUCCESS;
      case TOPIC_ALREADY_EXISTS -> Outcome.TOPIC_EXISTS;
      case UNKNOWN_TOPIC_OR_PARTITION -> Outcome.NO_SUCH_TOPIC;
      case INVALID_PARTITIONS -> Outcome.TOO_FEW_PARTITIONS;
      // The broker may have resent a request that had succeeded.
      case INVALID_REPLICATION_FACTOR -> Outcome.UNKNOWN;
      default -> {
        if (!error.isRetriable()) {
          history.appendFailure("topic client of node " + nodeId, error);
        }
        yield Outcome.UNKNOWN;
      }
    };
  }
}
