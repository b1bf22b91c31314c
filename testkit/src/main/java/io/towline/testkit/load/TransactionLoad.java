package io.towline.testkit.load;

import static java.util.Objects.requireNonNull;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.Waits;
import io.towline.testkit.history.Event.FinalOffsets;
import io.towline.testkit.history.Event.TransactionalWrite;
import io.towline.testkit.history.HistoryWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/** Starts the transactional clients and records their final reads. */
final class TransactionLoad implements AutoCloseable {
  private static final String PLAIN_TOPIC = "ledger";
  private static final int PARTITION_COUNT = 4;
  private static final Duration INTERVAL = Duration.ofMillis(100);

  /** Each producer commits offsets for the group that has the name of its transactional id. */
  static final List<String> TRANSACTIONAL_IDS = List.of("billing", "payroll", "shipping");

  static final List<String> TOPICS = List.of(PLAIN_TOPIC, TransactionalWrite.COMPACTED_TOPIC);
  static final List<TopicPartition> PARTITIONS =
      TOPICS.stream().flatMap(topic -> listPartitions(topic, PARTITION_COUNT)).toList();

  private record EndOffsets(
      Map<TopicPartition, Long> stableOffsets, Map<TopicPartition, Long> highWatermarks) {
    boolean isStable() {
      return stableOffsets.equals(highWatermarks);
    }
  }

  private final Target target;
  private final HistoryWriter history;
  private final Admin admin;
  private final List<TransactionalProducer> producers = new ArrayList<>();
  private final List<CommittedReader> readers = new ArrayList<>();
  private boolean hasHangingTransaction;

  TransactionLoad(Target target, HistoryWriter history) {
    this.target = target;
    this.history = history;
    admin = target.createAdmin();
    var transactionCount = new AtomicLong();
    TRANSACTIONAL_IDS.forEach(
        id -> producers.add(new TransactionalProducer(id, transactionCount, target, history)));
    readers.add(new CommittedReader("tail", "", target, history));
    String rack = Target.getRack(target.brokers().keySet().iterator().next());
    readers.add(new CommittedReader("tail in " + rack, rack, target, history));
  }

  static void createTopics(Admin admin) throws ExecutionException, InterruptedException {
    var compaction =
        Map.of(
            "cleanup.policy",
            "compact",
            "segment.ms",
            "3000",
            "min.cleanable.dirty.ratio",
            "0.01",
            "delete.retention.ms",
            "60000");
    AdminOperations.createTopics(
        admin,
        TOPICS.stream()
            .map(name ->
                new NewTopic(name, PARTITION_COUNT, (short) DataTopics.REPLICATION_FACTOR)
                    .configs(name.equals(PLAIN_TOPIC) ? Map.of() : compaction))
            .toList());
  }

  void startClients(ClientThreads threads) {
    producers.forEach(threads::startOwnedClient);
    readers.forEach(threads::startSharedClient);
  }

  /**
   * Resumes the stopped clients if the faults have ended before each producer has run each case, as
   * on a slow machine. A producer's next marker would end its hanging transaction, so the open
   * transactions must first end by themselves within {@code endTimeout}.
   */
  void runRemainingCases(Duration endTimeout) throws InterruptedException {
    if (hasRunEachCase()) {
      return;
    }
    hasHangingTransaction = !recordEndOffsets(endTimeout).isStable();
    if (hasHangingTransaction) {
      return;
    }
    try (var threads = new ClientThreads(history)) {
      startClients(threads);
      Waits.waitUntil(
          "a commit, an abort and a fencing of each transactional id", this::hasRunEachCase);
      threads.stopClients();
    }
  }

  @Override
  public void close() {
    readers.forEach(Client::close);
    admin.close(Duration.ZERO);
  }

  /** Waits for the open transactions to time out, and reads the topics again from each rack. */
  void recordFinalState() {
    Map<TopicPartition, Long> stableOffsets =
        recordEndOffsets(hasHangingTransaction ? Duration.ZERO : Waits.TIMEOUT).stableOffsets();
    target.brokers().keySet().stream()
        .map(Target::getRack)
        .forEach(
            rack -> readers.add(new CommittedReader("final in " + rack, rack, target, history)));
    var readEndOffsets = new HashMap<>(stableOffsets);
    readEndOffsets.keySet().retainAll(PARTITIONS);
    for (CommittedReader reader : readers) {
      reader.readUpTo(readEndOffsets);
    }
  }

  private boolean hasRunEachCase() {
    return producers.stream().allMatch(TransactionalProducer::hasRunEachCase);
  }

  /** Records the offsets once no transaction is open, or after {@code timeout}. */
  private EndOffsets recordEndOffsets(Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    EndOffsets offsets;
    do {
      Waits.sleep(INTERVAL);
      offsets =
          new EndOffsets(
              listOffsets(IsolationLevel.READ_COMMITTED),
              listOffsets(IsolationLevel.READ_UNCOMMITTED));
    } while (!offsets.isStable() && System.nanoTime() - deadlineNanos < 0);
    for (var end : offsets.highWatermarks().entrySet()) {
      history.append(
          new FinalOffsets(
              end.getKey().toString(),
              requireNonNull(offsets.stableOffsets().get(end.getKey())),
              end.getValue()));
    }
    return offsets;
  }

  private Map<TopicPartition, Long> listOffsets(IsolationLevel isolationLevel) {
    return Waits.retryUntilSuccess(
        "the end offsets",
        () -> {
          String topic = Recorder.OFFSETS_TOPIC;
          int partitionCount =
              requireNonNull(admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic))
                  .partitions()
                  .size();
          Map<TopicPartition, OffsetSpec> specs =
              Stream.concat(PARTITIONS.stream(), listPartitions(topic, partitionCount))
                  .collect(Collectors.toMap(partition -> partition, _ -> OffsetSpec.latest()));
          return admin
              .listOffsets(specs, new ListOffsetsOptions(isolationLevel))
              .all()
              .get()
              .entrySet()
              .stream()
              .collect(Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset()));
        });
  }

  private static Stream<TopicPartition> listPartitions(String topic, int partitionCount) {
    return IntStream.range(0, partitionCount).mapToObj(index -> new TopicPartition(topic, index));
  }
}
