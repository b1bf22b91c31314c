package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.coordinator.transaction.TransactionCoordinator;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.WireConnection;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownStockLeaderBugsTest {
  private static final int TOWLINE_ID = 101;
  private static final int STOCK_ID = 102;
  private static final String NAME = "events";

  // journal/bugs/transactions/T-100-marker-after-connection-setup.md
  @Test
  void refusesAMarkerThatWasSentBeforeItsElection(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(directory)
                .addControllers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.TOWLINE)
                .addBrokers(1, Distribution.STOCK_4_4)
                .addFormatArguments("--feature", "transaction.version=1")
                .disableBrokerTimeouts()
                .setProperty("min.insync.replicas", "1")
                .setProperty("offsets.topic.replication.factor", "1")
                .setProperty("transaction.state.log.min.isr", "1")
                .setProperty("transaction.state.log.num.partitions", "1")
                .start();
        var abandoned = new WireConnection(cluster.getNode(STOCK_ID))) {
      cluster.createTopics(
          new NewTopic(TransactionCoordinator.TOPIC, Map.of(0, List.of(TOWLINE_ID))),
          new NewTopic(
              NAME,
              IntStream.range(0, GroupFixture.PARTITION_COUNT)
                  .boxed()
                  .collect(Collectors.toMap(index -> index, _ -> List.of(STOCK_ID)))));
      var group = new GroupFixture(cluster, NAME);
      try (var producer = group.createTransactionalProducer("transaction.timeout.ms=600000")) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(NAME, 0, null, "committed")).get();
        // The marker's retry reaches the next leader.
        group.movePartition(NAME, TOWLINE_ID);
        producer.commitTransaction();
        producer.beginTransaction();
        producer.send(new ProducerRecord<>(NAME, 0, null, "aborted")).get();
        WriteTxnMarkersRequest delayedMarker = createCommitMarker(cluster);
        group.movePartition(NAME, STOCK_ID);
        cluster.waitUntil(
            "the delayed marker",
            () ->
                abandoned
                        .send(delayedMarker, 1)
                        .markers()
                        .getFirst()
                        .topics()
                        .getFirst()
                        .partitions()
                        .getFirst()
                        .errorCode()
                    == 0);
        producer.abortTransaction();
      }

      List<String> values =
          group.readCommittedRecords().stream().map(ConsumerRecord::value).toList();

      assertThat(values).contains("committed");
      assertThatThrownBy(() -> assertThat(values).doesNotContain("aborted"))
          .isInstanceOf(AssertionError.class);
    }
  }

  private static WriteTxnMarkersRequest createCommitMarker(Cluster cluster) throws Exception {
    var partition = new TopicPartition(NAME, 0);
    ProducerState state =
        cluster
            .getAdmin()
            .describeProducers(List.of(partition))
            .partitionResult(partition)
            .get()
            .activeProducers()
            .getFirst();
    return new WriteTxnMarkersRequest(
        List.of(
            new WriteTxnMarkersRequest.Marker(
                state.producerId(),
                (short) state.producerEpoch(),
                true,
                List.of(new WriteTxnMarkersRequest.Topic(NAME, new int[] {0})),
                state.coordinatorEpoch().orElseThrow(),
                (byte) 0)));
  }
}
