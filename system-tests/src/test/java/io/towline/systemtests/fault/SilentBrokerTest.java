package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.AdminOperations;
import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.fault.FaultShim;
import io.towline.testkit.fault.ProxyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The session timeout and the lag limit outlast the test, so only a suspicion ends each wait. */
@NeedsCompiler
@Tag("smoke")
class SilentBrokerTest {
  private static final String TOPIC = "shipments";

  /** Broker 101 leads the first partition and follows in the others. */
  private static final Map<Integer, List<Integer>> ASSIGNMENTS =
      Map.of(0, List.of(101, 102, 103), 1, List.of(102, 103, 101), 2, List.of(103, 101, 102));

  private final List<String> acknowledgedValues = new ArrayList<>();

  @Test
  void keepsWritingWhileABrokerIsPausedOrItsDiskStalls(@TempDir Path directory) throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(3, Distribution.TOWLINE)
            .setProperty("broker.session.timeout.ms", "3600000")
            .setProperty("replica.lag.time.max.ms", "3600000");
    try (Cluster cluster = builder.format();
        var _ = new ProxyNetwork(cluster)) {
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic(TOPIC, ASSIGNMENTS));
      Map<String, Object> settings =
          Map.of("bootstrap.servers", cluster.getBootstrapServers(), "request.timeout.ms", 1000);
      Node broker = cluster.getNode(101);
      try (var producer =
          new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
        writeToEveryPartition(producer);

        broker.pause();
        writeToEveryPartition(producer);
        assertSilenceIsReported(cluster);
        broker.resume();
        waitUntilRestored(cluster);
        writeToEveryPartition(producer);

        Path stallFile = Files.createFile(FaultShim.getStallFile(broker));
        writeToEveryPartition(producer);
        Files.delete(stallFile);
        waitUntilRestored(cluster);
      }
      assertThat(readValues(cluster, settings))
          .containsExactlyInAnyOrderElementsOf(acknowledgedValues);
      assertThat(cluster.findLeader().readLog()).doesNotContain("Fencing broker");
    }
  }

  private void writeToEveryPartition(Producer<String, String> producer) throws Exception {
    var sends = new ArrayList<Future<?>>();
    for (int index : ASSIGNMENTS.keySet()) {
      acknowledgedValues.add("record-" + acknowledgedValues.size());
      sends.add(
          producer.send(new ProducerRecord<>(TOPIC, index, null, acknowledgedValues.getLast())));
    }
    for (Future<?> send : sends) {
      send.get();
    }
  }

  private static void assertSilenceIsReported(Cluster cluster) throws Exception {
    Node controller = cluster.getControllers().getFirst();
    var command =
        Distribution.TOWLINE.createCommand(
            "status", "--bootstrap-controller", controller.getAddress());
    assertThat(ChildProcess.run(command, cluster.getDirectory()).requireSuccess())
        .containsPattern("101 +suspected +no heartbeat for 600 ms");
    cluster.waitForLogText(controller, "Suspecting broker 101");
    assertThat(controller.fetchHttp("/status.json").body())
        .contains("\"suspicion\":\"no heartbeat for");
    cluster.waitUntil(
        "the metric of broker 101",
        () ->
            controller
                .fetchHttp("/metrics")
                .body()
                .contains("towline_broker_suspected{broker=\"101\",reason=\"silent\"} 1"));
  }

  private static void waitUntilRestored(Cluster cluster) {
    cluster.waitUntil(
        "full ISRs, and broker 101 as a leader",
        () -> {
          var partitions = AdminOperations.describePartitions(cluster.getAdmin(), TOPIC);
          return partitions.getFirst().leader().id() == 101
              && partitions.stream().allMatch(partition -> partition.isr().size() == 3)
              // The broker that has just resumed may still describe the state before its pause.
              && !cluster
                  .getControllers()
                  .getFirst()
                  .fetchHttp("/metrics")
                  .body()
                  .contains("towline_broker_suspected");
        });
  }

  private List<String> readValues(Cluster cluster, Map<String, Object> settings) {
    var values = new ArrayList<String>();
    try (var consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(
          ASSIGNMENTS.keySet().stream().map(index -> new TopicPartition(TOPIC, index)).toList());
      consumer.seekToBeginning(List.of());
      cluster.waitUntil(
          acknowledgedValues.size() + " records",
          () -> {
            consumer.poll(Duration.ofMillis(100)).forEach(record -> values.add(record.value()));
            return values.size() >= acknowledgedValues.size();
          });
    }
    return values;
  }
}
