package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;

/** Row -9 of the producer state: broker 102 lacks the state of a deleted batch, which 101 has. */
final class MissingBatchesExample implements FormatExample {
  private static final long ROW_ID = -9;

  @Override
  public void writeData(Cluster cluster) throws Exception {
    cluster.createTopics(
        new NewTopic(TOPIC, Map.of(0, List.of(101, 102)))
            .configs(Map.of("min.insync.replicas", "1")));
    ExampleRecords.writeDeletedRecord(cluster);
    cluster.getBrokers().forEach(Node::terminate);
    Node broker = cluster.getNode(102);
    ExampleRecords.deleteProducerState(broker);
    broker.start();
    ExampleRecords.waitForLeader(cluster, 102, 1);
    ExampleRecords.sendRecord(broker, ExampleRecords.PRODUCER_ID + 1, ExampleRecords.TIMESTAMP_MS);
    broker.terminate();
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    assertThat(StoredData.readStartStateRows(cluster.getNode(102), TOPIC))
        .doesNotContainKey(ExampleRecords.PRODUCER_ID)
        .extractingByKey(ROW_ID)
        .isEqualTo(new long[] {1});
  }

  /** Only a state that is marked as incomplete is merged with another replica's. */
  @Override
  public void assertBehavior(Cluster cluster) {
    cluster.getNodes().forEach(Node::start);
    ExampleRecords.waitForLeader(cluster, 102, 2);
    cluster.waitUntil(
        "the merge of the producer state",
        () ->
            cluster
                .getAdmin()
                .describeProducers(List.of(ExampleRecords.PARTITION))
                .partitionResult(ExampleRecords.PARTITION)
                .get()
                .activeProducers()
                .stream()
                .anyMatch(producer -> producer.producerId() == ExampleRecords.PRODUCER_ID));

    assertThat(
            ExampleRecords.sendRecord(
                cluster.getNode(102), ExampleRecords.PRODUCER_ID, ExampleRecords.TIMESTAMP_MS))
        .isZero();
  }
}
