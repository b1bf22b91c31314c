package io.towline.testkit.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.history.Event.FinalOffsets;
import io.towline.testkit.history.Event.Transaction;
import io.towline.testkit.history.History;
import io.towline.testkit.history.HistoryWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The load that follows the last fault must not hide a hanging transaction. */
class TransactionLoadTest {
  private static final TopicPartition PARTITION = TransactionLoad.PARTITIONS.getFirst();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void runsTheRemainingCasesUnlessATransactionHangs(boolean isHanging, @TempDir Path directory)
      throws Exception {
    Path historyFile = directory.resolve("history.jsonl");
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(3, Distribution.TOWLINE)
                .setProperty("transaction.state.log.num.partitions", "1")
                .setProperty("offsets.topic.num.partitions", "1")
                .start();
        var writer = new HistoryWriter(historyFile)) {
      Target target = Target.describeCluster(cluster);
      TransactionLoad.createTopics(cluster.getAdmin());
      var offsetsTopic = new NewTopic(Recorder.OFFSETS_TOPIC, 1, (short) 3);
      cluster.createTopics(offsetsTopic);
      if (isHanging) {
        abandonTransaction(target);
      }
      try (var load = new TransactionLoad(target, writer)) {
        load.runRemainingCases(Duration.ZERO);
      }
    }

    History history = History.read(historyFile);
    assertThat(history.selectEvents(FinalOffsets.class))
        .isNotEmpty()
        .filteredOn(end -> end.lastStableOffset() < end.highWatermark())
        .hasSize(isHanging ? 1 : 0);
    assertThat(history.groupEvents(Transaction.class, Transaction::transactionalId).keySet())
        .containsExactlyInAnyOrderElementsOf(
            isHanging ? List.of() : TransactionLoad.TRANSACTIONAL_IDS);
  }

  /** Only the load's producer with the same id can end this transaction during the test. */
  private static void abandonTransaction(Target target) throws Exception {
    Map<String, String> properties =
        Map.of(
            "transactional.id",
            TransactionLoad.TRANSACTIONAL_IDS.getFirst(),
            "transaction.timeout.ms",
            "900000");
    try (var producer =
        new KafkaProducer<>(
            target.buildClientProperties(properties),
            new StringSerializer(),
            new StringSerializer())) {
      producer.initTransactions();
      producer.beginTransaction();
      producer
          .send(new ProducerRecord<>(PARTITION.topic(), PARTITION.partition(), "key", "0 0"))
          .get();
      // A graceful close would abort the transaction.
      producer.close(Duration.ZERO);
    }
  }
}
