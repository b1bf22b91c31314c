package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * The state RECOVERING as a mark: broker 101 has acknowledged an acks=1 record that the eligible
 * replica lacks, and has stopped after the controller.
 */
final class BacklogMarkExample implements FormatExample {
  private static final int RECOVERING = 1;

  @Override
  public void writeData(Cluster cluster) throws Exception {
    cluster.createTopics(new NewTopic(TOPIC, Map.of(0, List.of(101, 102))));
    cluster.getNode(102).terminate();
    ExampleRecords.waitForLeader(cluster, 101, 1);
    ExampleRecords.sendRecord(
        cluster.getNode(101), ExampleRecords.PRODUCER_ID, ExampleRecords.TIMESTAMP_MS);
    cluster.getControllers().forEach(Node::terminate);
    cluster.getNode(101).terminate();
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    JsonNode change = StoredData.readMetadataRecords(cluster, "PartitionChangeRecord").getLast();
    assertThat(change.path("leaderRecoveryState").asInt()).isEqualTo(RECOVERING);
  }

  /** Without the mark, broker 102 would be elected, and the record would be truncated. */
  @Override
  public void assertBehavior(Cluster cluster) throws IOException {
    FormatExample.startWithSessionTimeout(cluster);

    ExampleRecords.waitForCommittedRecord(cluster);
  }
}
