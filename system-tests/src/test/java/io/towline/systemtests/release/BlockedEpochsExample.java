package io.towline.systemtests.release;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.towline.systemtests.replica.DivergedLogs;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A repeated id in {@code lastKnownElr}: the last leader of diverged logs could not commit. */
final class BlockedEpochsExample implements FormatExample {
  @Override
  public ClusterBuilder describeCluster(Path directory) {
    return DivergedLogs.describeCluster(directory, Distribution.TOWLINE, Distribution.TOWLINE)
        .setProperty("log.retention.ms", "-1");
  }

  @Override
  public void writeData(Cluster cluster) throws Exception {
    DivergedLogs.createTopic(cluster);
    cluster.getNode(103).kill();
    Node controller = cluster.getControllers().getFirst();
    cluster.waitUntil(
        "the partition to be offline", () -> controller.readMetric("offline_partitions") == 1);
    controller.terminate();
  }

  @Override
  public void assertStoredFormat(Cluster cluster) throws Exception {
    List<Integer> brokerIds = readLastKnownElr(cluster);
    assertThat(brokerIds.subList(1, brokerIds.size())).contains(brokerIds.getFirst());
  }

  /** Without the repetitions, the partition would wait for an unclean election. */
  @Override
  public void assertBehavior(Cluster cluster) {
    cluster.getNodes().forEach(Node::start);
    ExampleRecords.waitForFullIsr(cluster);

    assertThat(ReleasedData.readRecords(cluster, DivergedLogs.TOPIC))
        .startsWith("0:null=value-0", "1:null=value-1")
        .last()
        .asString()
        .endsWith(DivergedLogs.SECOND_TAIL);
  }

  static List<Integer> readLastKnownElr(Cluster cluster) throws IOException {
    return StoredData.readMetadataRecords(cluster, "PartitionChangeRecord").reversed().stream()
        .map(record -> record.path("lastKnownElr"))
        .filter(JsonNode::isArray)
        .limit(1)
        .flatMap(JsonNode::valueStream)
        .map(JsonNode::asInt)
        .toList();
  }
}
