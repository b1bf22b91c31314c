package io.towline.testkit.load;

import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.TopicAction;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.List;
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

  private final AtomicInteger sharedOperationCount;

  private final boolean isBroker;
  private final TopicChannel channel;

  TopicClient(
      Target target, int nodeId, AtomicInteger sharedOperationCount, HistoryWriter history) {

    this.sharedOperationCount = sharedOperationCount;

    isBroker = target.brokers().containsKey(nodeId);
    channel = new TopicChannel(target, nodeId, history);
  }

  @Override
  public void runStep() {
    var random = ThreadLocalRandom.current();
    // Only direct requests reach a deposed leader, so they are the majority.
    Waits.sleep(Duration.ofMillis(random.nextInt(MAX_INTERVAL_MS) / (isBroker ? 1 : 8)));
    if (!channel.connect()) {
      return;
    }
    String topic = "race-" + sharedOperationCount.get() / OPERATIONS_PER_TOPIC;
    TopicAction action = ACTIONS.get(random.nextInt(ACTIONS.size()));
    int partitionCount = action == TopicAction.DELETE ? 0 : 1 + random.nextInt(MAX_PARTITION_COUNT);
    boolean validateOnly = action != TopicAction.DELETE && random.nextInt(3) > 0;
    if (channel
        .applyChange(new TopicChannel.Change(topic, action, partitionCount, validateOnly))
        .isAnswer()) {
      sharedOperationCount.incrementAndGet();
    } else {
      Waits.sleep(Duration.ofMillis(MAX_INTERVAL_MS));
    }
  }

  @Override
  public void close() {
    channel.close();
  }
}
