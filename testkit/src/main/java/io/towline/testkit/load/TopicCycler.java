package io.towline.testkit.load;

import io.towline.protocol.ErrorCode;
import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.Placement;
import io.towline.testkit.history.Event.TopicAction;
import io.towline.testkit.history.HistoryWriter;
import io.towline.testkit.load.TopicChannel.Change;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Creates and deletes topics of its own through one broker. Every request changes the state, so a
 * second execution of one shows in the answer. Every other topic has a replica on each broker.
 */
final class TopicCycler implements Client {
  private static final int MAX_INTERVAL_MS = 400;

  private final HistoryWriter history;
  private final int brokerId;
  private final int brokerCount;
  private final TopicChannel channel;
  private final Queue<String> topicsToDelete = new ArrayDeque<>();
  private int nextIndex;

  TopicCycler(int brokerId, Target target, HistoryWriter history) {
    this.history = history;
    this.brokerId = brokerId;
    brokerCount = target.brokers().size();
    channel = new TopicChannel(target, brokerId, history);
  }

  @Override
  public void runStep() {
    Waits.sleep(Duration.ofMillis(ThreadLocalRandom.current().nextInt(MAX_INTERVAL_MS)));
    if (!channel.connect()) {
      return;
    }
    String topic = topicsToDelete.peek();
    if (topic == null) {
      createTopics();
    } else if (channel.applyChange(new Change(topic, TopicAction.DELETE, 0, false)).isAnswer()) {
      topicsToDelete.remove();
    }
  }

  @Override
  public void close() {
    channel.close();
  }

  private void createTopics() {
    String prefix = "cycle-" + brokerId + "-" + nextIndex++;
    String unreplicated = prefix + "-unreplicated";
    String replicated = prefix + "-replicated";
    long startMicros = history.getTimeMicros();
    Map<String, ErrorCode> errors =
        channel.createTopics(
            List.of(
                TopicChannel.describeTopic(unreplicated, 1, 1),
                TopicChannel.describeTopic(replicated, 1, brokerCount)),
            /* validateOnly= */ false);
    for (String topic : List.of(unreplicated, replicated)) {
      channel.recordChange(
          new Change(topic, TopicAction.CREATE, 1, false),
          Optional.ofNullable(errors.get(topic)),
          startMicros);
      topicsToDelete.add(topic);
    }
    if (errors.get(unreplicated) == ErrorCode.NONE) {
      boolean isRefused = errors.get(replicated) == ErrorCode.INVALID_REPLICATION_FACTOR;
      history.append(new Placement(replicated, isRefused, startMicros, history.getTimeMicros()));
    }
  }
}
