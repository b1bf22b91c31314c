package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.storage.log.LogCheckpoint;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;

/** The last two parts of the checkpoint: the start state's offset and the matched epoch. */
final class StartStateOffsetExample implements FormatExample {
  @Override
  public void writeData(Cluster cluster) throws Exception {
    cluster.createTopics(new NewTopic(TOPIC, Map.of(0, List.of(101, 102))));
    ExampleRecords.writeDeletedRecord(cluster);
    cluster.getBrokers().forEach(Node::terminate);
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    for (Node broker : cluster.getBrokers()) {
      LogCheckpoint checkpoint = StoredData.readLogCheckpoint(broker, TOPIC);
      assertThat(checkpoint.startStateOffset()).isOne();
      assertThat(checkpoint.matchedEpoch().isKnown()).isTrue();
    }
  }

  /** Only the offset shows that the last leader has lost its state, and must not lead. */
  @Override
  public void assertBehavior(Cluster cluster) throws Exception {
    Node lastLeader = cluster.getNode(102);
    ExampleRecords.deleteProducerState(lastLeader);
    cluster.getNodes().forEach(Node::start);
    cluster.waitForLogText(lastLeader, "Records may be missing");
    ExampleRecords.waitForLeader(cluster, 101, 2);

    assertThat(
            ExampleRecords.sendRecord(
                cluster.getNode(101), ExampleRecords.PRODUCER_ID, ExampleRecords.TIMESTAMP_MS))
        .isZero();
  }
}
