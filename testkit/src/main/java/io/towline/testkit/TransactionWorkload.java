package io.towline.testkit;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Runs numbered transactions and aborts every third. Each writes its number to every partition of
 * one topic, to a key of a compacted topic, and as a group's offset.
 */
public final class TransactionWorkload extends Workload {
  private static final String LEDGER_TOPIC = "ledger";
  private static final String COMPACTED_TOPIC = "balances";
  private static final String GROUP_ID = "ledger-offsets";
  private static final TopicPartition COMMITTED_PARTITION = new TopicPartition(LEDGER_TOPIC, 0);
  private static final int PRODUCER_COUNT = 4;
  private static final int KEY_COUNT = 20;

  private final ClientAccess cluster;
  private final int partitionCount;
  private final List<KafkaProducer<String, String>> producers = new ArrayList<>();
  private final Queue<Integer> committedNumbers = new LinkedBlockingQueue<>();

  private TransactionWorkload(ClientAccess cluster, int partitionCount) {
    super(Duration.ofMillis(10));
    this.cluster = cluster;
    this.partitionCount = partitionCount;
  }

  /** Creates the topics and starts the transactions. */
  public static TransactionWorkload start(ClientAccess cluster, int partitionCount)
      throws ExecutionException, InterruptedException {
    AdminOperations.createTopics(
        cluster.getAdmin(),
        List.of(
            new NewTopic(LEDGER_TOPIC, partitionCount, (short) 3),
            new NewTopic(COMPACTED_TOPIC, partitionCount, (short) 3)
                .configs(TopicAccess.FREQUENT_COMPACTION)));
    TopicAccess.readCommitted(cluster, LEDGER_TOPIC);
    TopicAccess.readCommitted(cluster, COMPACTED_TOPIC);
    var workload = new TransactionWorkload(cluster, partitionCount);
    for (int index = 0; index < PRODUCER_COUNT; index++) {
      workload.producers.add(TopicAccess.createTransactionalProducer(cluster, "ledger-" + index));
    }
    workload.startSteps();
    return workload;
  }

  @Override
  public long getAcknowledgedCount() {
    return committedNumbers.size();
  }

  /** Lets the current transaction end, and starts no more. */
  public void stop() throws InterruptedException {
    stopSteps();
  }

  /**
   * After {@link #stop}, fails unless the current leaders show each committed transaction once, and
   * no other.
   */
  public void verifyTransactions() {
    List<Integer> expected = List.copyOf(committedNumbers);
    List<ConsumerRecord<String, String>> records = TopicAccess.readCommitted(cluster, LEDGER_TOPIC);
    for (int index = 0; index < partitionCount; index++) {
      int partition = index;
      requireEqual(
          LEDGER_TOPIC + "-" + index,
          expected,
          records.stream()
              .filter(record -> record.partition() == partition)
              .map(record -> Integer.valueOf(record.value()))
              .toList());
    }
    var expectedValues = new TreeMap<String, String>();
    expected.forEach(number -> expectedValues.put(getKey(number), number.toString()));
    var values = new TreeMap<String, String>();
    for (ConsumerRecord<String, String> record :
        TopicAccess.readCommitted(cluster, COMPACTED_TOPIC)) {
      requireEqual(
          "the commit of " + record, true, expected.contains(Integer.valueOf(record.value())));
      values.put(record.key(), record.value());
    }
    requireEqual(COMPACTED_TOPIC, expectedValues, values);
    var options = new ListConsumerGroupOffsetsOptions().requireStable(true);
    requireEqual(
        GROUP_ID,
        Map.of(COMMITTED_PARTITION, new OffsetAndMetadata(expected.getLast())),
        Waits.retryUntilSuccess(
            "the offsets of " + GROUP_ID,
            () ->
                cluster
                    .getAdmin()
                    .listConsumerGroupOffsets(GROUP_ID, options)
                    .partitionsToOffsetAndMetadata()
                    .get()));
  }

  @Override
  @SuppressWarnings("removal") // No other constructor describes a commit without a member.
  void runStep(int number) {
    KafkaProducer<String, String> producer = producers.get(number % PRODUCER_COUNT);
    String value = Integer.toString(number);
    producer.beginTransaction();
    try {
      for (int partition = 0; partition < partitionCount; partition++) {
        var _ = producer.send(new ProducerRecord<>(LEDGER_TOPIC, partition, null, value));
      }
      var _ = producer.send(new ProducerRecord<>(COMPACTED_TOPIC, getKey(number), value));
      producer.sendOffsetsToTransaction(
          Map.of(COMMITTED_PARTITION, new OffsetAndMetadata(number)),
          new ConsumerGroupMetadata(GROUP_ID));
      producer.flush();
      if (number % 3 != 0) {
        producer.commitTransaction();
        committedNumbers.add(number);
        return;
      }
    } catch (TimeoutException e) {
      throw e;
    } catch (KafkaException _) {
      // The abort below throws unless this error is one that a client may recover from.
    }
    producer.abortTransaction();
  }

  @Override
  void closeClient() {
    producers.forEach(producer -> producer.close(Duration.ZERO));
  }

  private static String getKey(int number) {
    return "key-" + number % KEY_COUNT;
  }

  private static void requireEqual(String subject, Object expected, Object actual) {
    if (!expected.equals(actual)) {
      throw new AssertionError("%s: expected %s, found %s".formatted(subject, expected, actual));
    }
  }
}
