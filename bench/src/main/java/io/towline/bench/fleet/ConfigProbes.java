package io.towline.bench.fleet;

import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Small changes that are timed until every broker shows them. A probe sets a topic's {@code
 * retention.ms} to its intended send time.
 */
final class ConfigProbes {
  private static final String TOPIC_PREFIX = "probe-";
  private static final String KEY = "retention.ms";
  private static final int TOPIC_COUNT = 8;
  private static final int MAX_RETRY_COUNT = 2;

  final Samples acknowledged = new Samples();
  final Samples medianBroker = new Samples();
  final Samples lastBroker = new Samples();

  private final Target target;
  private final List<Node> brokers;
  private final AtomicInteger revertedPollCount = new AtomicInteger();
  private final Threads senders = new Threads();
  private final Threads pollers = new Threads();
  private final Map<Integer, Long> lastCountsByBrokerId = new ConcurrentHashMap<>();

  /** For each topic, the number of brokers that show each unfinished probe. */
  private final List<ConcurrentSkipListMap<Long, AtomicInteger>> brokerCounts =
      Stream.generate(ConcurrentSkipListMap<Long, AtomicInteger>::new).limit(TOPIC_COUNT).toList();

  ConfigProbes(Target target) throws ExecutionException, InterruptedException {
    this.target = target;
    brokers = target.listProbedBrokers();
    if (target.workload.getInt("config.probe.interval.ms") == 0) {
      return;
    }
    target
        .admin
        .createTopics(
            IntStream.range(0, TOPIC_COUNT)
                .mapToObj(index -> new NewTopic(TOPIC_PREFIX + index, 1, (short) 3))
                .toList())
        .all()
        .get();
    senders.startThreads(TOPIC_COUNT, this::sendProbes);
    pollers.startThreads(brokers.size(), index -> pollBroker(brokers.get(index)));
  }

  /** Waits until every probe has reached every broker. */
  void stopProbes() throws InterruptedException {
    senders.stopThreads();
    Waits.waitUntil(
        "every probe on every broker", () -> brokerCounts.stream().allMatch(Map::isEmpty));
    pollers.stopThreads();
    if (revertedPollCount.get() > 0) {
      System.out.println("  polls that showed a reverted value: " + revertedPollCount);
    }
    System.out.println(
        "  brokers that were most often last: "
            + lastCountsByBrokerId.entrySet().stream()
                .sorted(Map.Entry.<Integer, Long>comparingByValue().reversed())
                .limit(6)
                .toList());
  }

  /** Probes that fall due while a request is in flight share the next request. */
  private void sendProbes(int topicIndex) throws ExecutionException, InterruptedException {
    long intervalMs = target.workload.getInt("config.probe.interval.ms");
    var resource = new ConfigResource(ConfigResource.Type.TOPIC, TOPIC_PREFIX + topicIndex);
    try (Admin admin = target.createAdmin()) {
      long dueMs = System.currentTimeMillis() + topicIndex * intervalMs;
      while (!senders.isStopping()) {
        Threads.sleepUntil(dueMs);
        var intendedTimesMs = new ArrayList<Long>();
        for (; dueMs <= System.currentTimeMillis(); dueMs += TOPIC_COUNT * intervalMs) {
          intendedTimesMs.add(dueMs);
          brokerCounts.get(topicIndex).put(dueMs, new AtomicInteger());
        }
        var entry = new ConfigEntry(KEY, intendedTimesMs.getLast().toString());
        var operation = new AlterConfigOp(entry, AlterConfigOp.OpType.SET);
        alterConfig(admin, resource, operation);
        intendedTimesMs.forEach(acknowledged::addCompletion);
      }
    }
  }

  /** Repeats a change whose outcome a failover of the controller has left unknown. */
  private static void alterConfig(Admin admin, ConfigResource resource, AlterConfigOp operation)
      throws ExecutionException, InterruptedException {
    int failureCount = 0;
    while (true) {
      try {
        admin.incrementalAlterConfigs(Map.of(resource, List.of(operation))).all().get();
        return;
      } catch (ExecutionException e) {
        if (!(e.getCause() instanceof TimeoutException) || ++failureCount > MAX_RETRY_COUNT) {
          throw e;
        }
      }
    }
  }

  private void pollBroker(Node broker) throws IOException {
    var request =
        new DescribeConfigsRequest(
            IntStream.range(0, TOPIC_COUNT)
                .mapToObj(index ->
                    new DescribeConfigsRequest.Resource(
                        ConfigResource.Type.TOPIC.id(), TOPIC_PREFIX + index, List.of(KEY)))
                .toList(),
            false,
            false);
    int intervalMs = target.workload.getInt("poll.interval.ms");
    long[] seenValues = new long[TOPIC_COUNT];
    try (WireConnection connection = target.openConnection(broker)) {
      while (!pollers.isStopping()) {
        long sentMs = System.currentTimeMillis();
        for (var result : connection.send(request, 4).results()) {
          int topicIndex = Integer.parseInt(result.resourceName().substring(TOPIC_PREFIX.length()));
          // A broker that does not know the topic yet lists no config.
          long value =
              result.configs().isEmpty()
                  ? 0
                  : Long.parseLong(Objects.requireNonNull(result.configs().getFirst().value()));
          recordValue(broker.id(), topicIndex, seenValues[topicIndex], value);
          seenValues[topicIndex] = Math.max(seenValues[topicIndex], value);
        }
        Threads.sleepUntil(sentMs + intervalMs);
      }
    }
  }

  private void recordValue(int brokerId, int topicIndex, long previousValue, long value) {
    if (value < previousValue) {
      // After a partition, stock applies changes that had timed out and were since superseded.
      if (target.workload.getBoolean("allow.reverted.configs")) {
        revertedPollCount.incrementAndGet();
        return;
      }
      throw new IllegalStateException(
          "Broker %d went back from %s=%d to %d".formatted(brokerId, KEY, previousValue, value));
    }
    var counts = brokerCounts.get(topicIndex);
    counts
        .subMap(previousValue, false, value, true)
        .forEach((intendedMs, counter) -> {
          int brokerCount = counter.incrementAndGet();
          if (brokerCount == brokers.size() / 2 + 1) {
            medianBroker.addCompletion(intendedMs);
          }
          if (brokerCount == brokers.size()) {
            lastBroker.addCompletion(intendedMs);
            lastCountsByBrokerId.merge(brokerId, 1L, Long::sum);
            counts.remove(intendedMs);
          }
        });
  }
}
