package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.TopicAccess;
import io.towline.testkit.Waits;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Passes the only copy of some partitions between stock and Towline, so that no fetch can hide a
 * loss.
 */
class InPlaceSwapTest {
  private static final String LEDGER_TOPIC = "ledger";
  private static final String COMPACTED_TOPIC = "balances";
  private static final String PENDING_TOPIC = "pending";
  private static final String EMPTIED_TOPIC = "emptied";

  @TempDir Path directory;

  private final List<String> expectedLedger = new ArrayList<>();
  private final Map<String, String> expectedBalances = new TreeMap<>();
  private int stageCount;

  @ParameterizedTest
  @MethodSource(StockReleases.SOURCE)
  void keepsRecordsOffsetsAndTransactionsOnACombinedNode(Distribution stock) throws Exception {
    try (Cluster cluster = CombinedNode.formatCluster(directory, stock)) {
      Node node = cluster.getNode(1);
      node.start();
      cluster.waitUntil(
          "the broker", () -> !cluster.getAdmin().describeCluster().nodes().get().isEmpty());
      cluster.createTopics(
          new NewTopic(LEDGER_TOPIC, 1, (short) 1),
          new NewTopic(PENDING_TOPIC, 1, (short) 1),
          new NewTopic(EMPTIED_TOPIC, 1, (short) 1),
          new NewTopic(COMPACTED_TOPIC, 1, (short) 1).configs(TopicAccess.FREQUENT_COMPACTION));
      try (var producer = TopicAccess.createTransactionalProducer(cluster, "ledger");
          var committing = TopicAccess.createTransactionalProducer(cluster, "committing");
          var aborting = TopicAccess.createTransactionalProducer(cluster, "aborting")) {
        committing.beginTransaction();
        aborting.beginTransaction();
        List<Runnable> transitions = listTransitions(node, stock);
        for (Runnable transition : transitions) {
          committing.send(new ProducerRecord<>(PENDING_TOPIC, "committed")).get();
          aborting.send(new ProducerRecord<>(PENDING_TOPIC, "aborted")).get();
          writeStage(cluster, producer, node.getDistribution().isStock() ? node : null);
          transition.run();
          verifyTopics(cluster);
          assertThat(TopicAccess.readStable(cluster, PENDING_TOPIC)).isEmpty();
        }
        committing.commitTransaction();
        aborting.abortTransaction();
        assertThat(TopicAccess.readCommitted(cluster, PENDING_TOPIC))
            .map(ConsumerRecord::value)
            .isEqualTo(Collections.nCopies(transitions.size(), "committed"));
      }
      assertThat(node.findStockFaults()).as("the refused start").hasSize(1);
    }
  }

  private List<Runnable> listTransitions(Node node, Distribution stock) {
    return List.of(
        () -> {
          node.kill();
          node.start(Distribution.TOWLINE);
        },
        () -> node.swap(stock),
        () -> node.swap(Distribution.TOWLINE),
        () -> {
          node.kill();
          node.start(stock);
          assertThat(node.waitForExit()).contains("run-towline-checkpoint");
          ChildProcess.run(
                  Distribution.TOWLINE.createCommand("checkpoint", node.getConfigFile().toString()),
                  directory)
              .requireSuccess();
          node.start(stock);
        });
  }

  private void writeStage(
      Cluster cluster, KafkaProducer<String, String> producer, @Nullable Node stockNode)
      throws Exception {
    for (int index = 0; index < 12; index++) {
      boolean commits = index % 3 != 2;
      String key = "key-" + (index == 0 ? "of-stage-" + stageCount : index % 2);
      String value = (commits ? "committed-" : "aborted-") + stageCount + "-" + index;
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(LEDGER_TOPIC, value)).get();
      producer.send(new ProducerRecord<>(COMPACTED_TOPIC, key, value)).get();
      if (commits) {
        producer.commitTransaction();
        expectedLedger.add(value);
        expectedBalances.put(key, value);
      } else {
        producer.abortTransaction();
      }
      // The compacted topic rolls its segments by time.
      Waits.sleep(Duration.ofMillis(150));
    }
    try (var plain =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", cluster.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      assertThat(plain.send(new ProducerRecord<>(EMPTIED_TOPIC, "deleted")).get().offset())
          .isEqualTo(stageCount);
    }
    stageCount++;
    long startOffset = TopicAccess.readCommitted(cluster, LEDGER_TOPIC).get(1).offset();
    cluster
        .getAdmin()
        .deleteRecords(
            Map.of(
                new TopicPartition(LEDGER_TOPIC, 0), RecordsToDelete.beforeOffset(startOffset),
                new TopicPartition(EMPTIED_TOPIC, 0), RecordsToDelete.beforeOffset(stageCount)))
        .all()
        .get();
    expectedLedger.removeFirst();
    if (stockNode != null) {
      // Stock saves its start offsets only periodically.
      cluster.waitUntil(
          "the saved start offset",
          () ->
              CombinedNode.readStartOffsets(stockNode)
                  .containsAll(
                      List.of(
                          LEDGER_TOPIC + " 0 " + startOffset, EMPTIED_TOPIC + " 0 " + stageCount)));
    }
    cluster.waitUntil(
        "a compaction",
        () ->
            TopicAccess.readCommitted(cluster, COMPACTED_TOPIC).stream()
                .noneMatch(
                    record -> record.value().equals("committed-" + (stageCount - 1) + "-1")));
  }

  private void verifyTopics(Cluster cluster) {
    assertThat(TopicAccess.readCommitted(cluster, LEDGER_TOPIC))
        .map(ConsumerRecord::value)
        .isEqualTo(expectedLedger);
    assertThat(TopicAccess.readCommitted(cluster, EMPTIED_TOPIC)).isEmpty();
    var balances = new TreeMap<String, String>();
    for (ConsumerRecord<String, String> record :
        TopicAccess.readCommitted(cluster, COMPACTED_TOPIC)) {
      assertThat(record.value()).startsWith("committed");
      balances.put(record.key(), record.value());
    }
    assertThat(balances).isEqualTo(expectedBalances);
  }
}
