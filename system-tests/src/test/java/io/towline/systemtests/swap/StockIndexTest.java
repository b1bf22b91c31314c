package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.TopicAccess;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** After a clean shutdown, Towline gives stock's answers from stock's indexes and snapshots. */
class StockIndexTest {
  private static final TopicPartition PARTITION = new TopicPartition("events", 0);
  private static final int VALUE_BYTES = 1_000;
  private static final int TRANSACTION_COUNT = 12;
  private static final int RECORDS_PER_TRANSACTION = 200;
  private static final int START_OFFSET = 50;
  private static final int QUERY_COUNT = 40;
  private static final Pattern SUMMARY =
      Pattern.compile("with [1-9]\\d* of its snapshots and its indexes of ([1-9]\\d*) bytes");

  @TempDir Path directory;

  private final Random random = new Random(1);
  private final long firstTimestamp = System.currentTimeMillis();
  private int recordCount;

  @ParameterizedTest
  @MethodSource(StockReleases.SOURCE)
  void answersAsStockDidWithoutAScan(Distribution stock) throws Exception {
    try (Cluster cluster = CombinedNode.formatCluster(directory, stock)) {
      Node node = cluster.getNode(1);
      node.start();
      cluster.waitUntil(
          "the broker", () -> !cluster.getAdmin().describeCluster().nodes().get().isEmpty());
      var topic = new NewTopic(PARTITION.topic(), 1, (short) 1);
      cluster.createTopics(topic.configs(Map.of("segment.bytes", "1048576")));
      try (var first = TopicAccess.createTransactionalProducer(cluster, "first");
          var second = TopicAccess.createTransactionalProducer(cluster, "second")) {
        writeTransactions(first, second);
        // The restart begins a leader epoch within a segment.
        node.swap(stock);
        writeTransactions(first, second);
        cluster
            .getAdmin()
            .deleteRecords(Map.of(PARTITION, RecordsToDelete.beforeOffset(START_OFFSET)))
            .all()
            .get();
        List<Long> committedOffsets = listOffsets(TopicAccess.readCommitted(cluster, topic.name()));
        first.beginTransaction();
        long openOffset = first.send(createRecord()).get().offset();
        List<String> expectedAnswers = queryBroker(cluster);

        node.swap(Distribution.TOWLINE);

        assertThat(listOffsets(TopicAccess.readStable(cluster, topic.name())))
            .isEqualTo(committedOffsets);
        assertThat(queryBroker(cluster)).isEqualTo(expectedAnswers);
        verifySeeks(cluster, committedOffsets);
        first.commitTransaction();
        assertThat(TopicAccess.readCommitted(cluster, topic.name()).getLast().offset())
            .isEqualTo(openOffset);
      }
      Matcher summary = SUMMARY.matcher(node.readLog());
      assertThat(summary.find()).isTrue();
      assertThat(Long.parseLong(summary.group(1)))
          .isGreaterThan(95L * recordCount * VALUE_BYTES / 100);
    }
  }

  /** Interleaves the records of committed and aborted transactions. */
  private void writeTransactions(
      KafkaProducer<String, String> committing, KafkaProducer<String, String> aborting) {
    for (int count = 0; count < TRANSACTION_COUNT; count++) {
      committing.beginTransaction();
      aborting.beginTransaction();
      for (int index = 0; index < RECORDS_PER_TRANSACTION; index++) {
        var _ = (random.nextInt(3) == 0 ? aborting : committing).send(createRecord());
      }
      aborting.flush();
      committing.commitTransaction();
      aborting.abortTransaction();
    }
  }

  /** Timestamps rise, but not monotonically. */
  private ProducerRecord<String, String> createRecord() {
    long timestamp = getTimestamp(recordCount++ + random.nextInt(100));
    return new ProducerRecord<>(PARTITION.topic(), 0, timestamp, null, "x".repeat(VALUE_BYTES));
  }

  /** Is later than the markers, whose timestamps would otherwise end every search. */
  private long getTimestamp(int recordIndex) {
    return firstTimestamp + Duration.ofMinutes(30).toMillis() + recordIndex;
  }

  private List<String> queryBroker(Cluster cluster) throws Exception {
    var queries = new ArrayList<>(List.of(OffsetSpec.earliest(), OffsetSpec.maxTimestamp()));
    new Random(2)
        .ints(QUERY_COUNT, RECORDS_PER_TRANSACTION * 2, recordCount)
        .forEach(index -> queries.add(OffsetSpec.forTimestamp(getTimestamp(index))));
    var answers = new ArrayList<String>();
    for (OffsetSpec query : queries) {
      answers.add(cluster.getAdmin().listOffsets(Map.of(PARTITION, query)).all().get().toString());
    }
    cluster
        .getAdmin()
        .describeProducers(List.of(PARTITION))
        .partitionResult(PARTITION)
        .get()
        .activeProducers()
        .stream()
        .map(producer ->
            List.of(
                    producer.producerId(),
                    producer.producerEpoch(),
                    producer.lastSequence(),
                    producer.coordinatorEpoch(),
                    producer.currentTransactionStartOffset())
                .toString())
        .sorted()
        .forEachOrdered(answers::add);
    return answers;
  }

  private void verifySeeks(Cluster cluster, List<Long> committedOffsets) {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            cluster.getBootstrapServers(),
            "isolation.level",
            "read_committed",
            "max.partition.fetch.bytes",
            1,
            "fetch.max.wait.ms",
            10);
    try (var consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(PARTITION));
      for (long offset :
          random.longs(QUERY_COUNT, START_OFFSET, committedOffsets.getLast()).toArray()) {
        consumer.seek(PARTITION, offset);
        var records = new ArrayList<ConsumerRecord<String, String>>();
        cluster.waitUntil(
            "a record from offset " + offset,
            () -> records.addAll(consumer.poll(Duration.ofSeconds(1)).records(PARTITION)));
        assertThat(committedOffsets.stream().filter(committed -> committed >= offset).findFirst())
            .contains(records.getFirst().offset());
      }
    }
  }

  private static List<Long> listOffsets(List<ConsumerRecord<String, String>> records) {
    return records.stream().map(ConsumerRecord::offset).toList();
  }
}
