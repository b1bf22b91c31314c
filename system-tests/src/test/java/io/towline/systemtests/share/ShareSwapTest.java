package io.towline.systemtests.share;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Security;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.AcknowledgeType;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.ElectionType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Share consumers keep working while stock brokers are swapped and rolled back. */
class ShareSwapTest {
  private static final int PARTITION_COUNT = 12;
  private static final int RECORDS_PER_STEP = 120;

  @TempDir Path directory;

  private final Set<String> sentValues = new HashSet<>();
  private final Set<String> acceptedValues = new HashSet<>();
  private final Set<String> confirmedValues = new HashSet<>();

  @Test
  void losesAndRepeatsNothingWhileEveryRoleMovesInBothDirections() throws Exception {
    try (Cluster cluster =
        ShareFixture.describeCluster(directory, Distribution.STOCK_4_4, 2, Distribution.STOCK_4_4)
            .setProperty("towline.share.state.prune.records", "10")
            .setProperty("group.share.delivery.count.limit", "10")
            .start()) {
      var jobs = ShareFixture.create(cluster, "jobs", PARTITION_COUNT);
      try (var producer = jobs.createProducer();
          var first =
              jobs.createConsumer(
                  Security.NODE_USER, "share.acquire.mode=record_limit", "max.poll.records=7");
          var second = jobs.createConsumer(Security.NODE_USER)) {
        List<KafkaShareConsumer<String, String>> consumers = List.of(first, second);
        runStep(cluster, producer, consumers);
        for (Distribution next : List.of(Distribution.TOWLINE, Distribution.STOCK_4_4)) {
          for (Node broker : cluster.getBrokers()) {
            broker.swap(next);
            cluster.waitUntilServing();
            cluster.waitUntil(
                "preferred leaders",
                () ->
                    cluster
                        .getAdmin()
                        .electLeaders(ElectionType.PREFERRED, null)
                        .partitions()
                        .get()
                        .values()
                        .stream()
                        .allMatch(Optional::isEmpty));
            runStep(cluster, producer, consumers);
          }
        }
        cluster.waitUntil(
            "no lag",
            () -> {
              consumers.forEach(this::pollRecords);
              return jobs.describeOffsets().values().stream()
                  .allMatch(offsets -> offsets.endsWith("+0"));
            });
      }
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  private void runStep(
      Cluster cluster,
      KafkaProducer<String, String> producer,
      List<KafkaShareConsumer<String, String>> consumers)
      throws Exception {
    var sends = new ArrayList<Future<RecordMetadata>>();
    for (int index = 0; index < RECORDS_PER_STEP; index++) {
      String value = Integer.toString(sentValues.size());
      sentValues.add(value);
      sends.add(producer.send(new ProducerRecord<>("jobs", index % PARTITION_COUNT, null, value)));
    }
    for (Future<RecordMetadata> send : sends) {
      send.get();
    }
    cluster.waitUntil(
        "all records",
        () -> {
          consumers.forEach(this::pollRecords);
          return acceptedValues.equals(sentValues);
        });
    ProcessBuilder tool =
        Distribution.STOCK_4_4.createCommand(
            "share-groups",
            "--bootstrap-server",
            cluster.getBootstrapServers(),
            "--describe",
            "--offsets",
            "--group",
            "jobs");
    assertThat(ChildProcess.run(tool, directory).requireSuccess().lines())
        .filteredOn(line -> line.matches("jobs +jobs +\\d+ .*"))
        .hasSize(PARTITION_COUNT);
  }

  /** Releases every fifth record once, so that later ones complete before it. */
  private void pollRecords(KafkaShareConsumer<String, String> consumer) {
    var valuesByPartition = new HashMap<Integer, List<String>>();
    for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(20))) {
      assertThat(confirmedValues).doesNotContain(record.value());
      if (record.offset() % 5 == 0 && record.deliveryCount().orElseThrow() == 1) {
        consumer.acknowledge(record, AcknowledgeType.RELEASE);
      } else {
        consumer.acknowledge(record);
        acceptedValues.add(record.value());
        valuesByPartition
            .computeIfAbsent(record.partition(), _ -> new ArrayList<>())
            .add(record.value());
      }
    }
    consumer
        .commitSync()
        .forEach((partition, error) -> {
          if (error.isEmpty()) {
            confirmedValues.addAll(
                valuesByPartition.getOrDefault(partition.partition(), List.of()));
          }
        });
  }
}
