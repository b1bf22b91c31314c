package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Api;
import io.towline.protocol.WireWriter;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * The key {@code towline.handover.101} of an election that its paused leader has not approved, and
 * the controller's features for handovers and its session timeout.
 */
final class HandoverRequestExample implements FormatExample {
  private static final String KEY = "towline.handover.101";

  @Override
  public void writeData(Cluster cluster) throws Exception {
    cluster.createTopics(new NewTopic(TOPIC, Map.of(0, List.of(101, 102))));
    ExampleRecords.sendRecord(
        cluster.getNode(101), ExampleRecords.PRODUCER_ID, ExampleRecords.TIMESTAMP_MS);
    ExampleRecords.waitForCommittedRecord(cluster);
    AdminOperations.reassignPartition(cluster.getAdmin(), TOPIC, 0, List.of(102, 101));
    cluster.getNode(101).pause();
    Node controller = cluster.getControllers().getFirst();
    var topics = List.of(new ElectLeadersRequest.Topic(TOPIC, new int[] {0}));
    var election = new ElectLeadersRequest((byte) 0, topics, 60_000);
    var frame = new WireWriter();
    Api.forRequest(election).writeRequest(frame, (short) 2, 1, "testkit", election);
    // The response would follow the removal of the key.
    try (var connection = new WireConnection(controller)) {
      connection.writeFrame(frame.toBuffer());
      cluster.waitUntil(KEY, () -> StoredData.hasConfig(cluster, KEY));
      controller.kill();
    }
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    assertThat(StoredData.hasConfig(cluster, KEY)).isTrue();
    assertThat(
            StoredData.readMetadataRecords(cluster, "RegisterControllerRecord")
                .getLast()
                .path("features"))
        .map(feature -> feature.path("name").asText() + "=" + feature.path("maxSupportedVersion"))
        .contains("towline.leader.handover=2", "towline.session.timeout=600");
  }

  /** A request to an earlier process is removed. */
  @Override
  public void assertBehavior(Cluster cluster) throws IOException {
    FormatExample.startWithSessionTimeout(cluster);

    cluster.waitUntil("the removal of " + KEY, () -> !StoredData.hasConfig(cluster, KEY));
    ExampleRecords.waitForCommittedRecord(cluster);
  }
}
