package io.towline.systemtests.tiered;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The S3 store against SeaweedFS. */
class S3StoreTest {
  @TempDir Path directory;

  @Test
  void keepsEveryRecordThroughAnOutageAndDeletesTheObjectsWithTheirTopic() throws Exception {
    try (var s3 = new SeaweedServer(directory)) {
      var builder =
          new ClusterBuilder(directory)
              .addControllers(1, Distribution.TOWLINE)
              .addBrokers(2, Distribution.TOWLINE)
              .setProperty("transaction.state.log.num.partitions", "1")
              .setProperty("transaction.state.log.replication.factor", "1")
              .setProperty("transaction.state.log.min.isr", "1")
              // The move can interrupt an upload, whose objects stay for four copy timeouts.
              .setProperty("towline.remote.log.copy.timeout.ms", "15000")
              .setProperty("towline.remote.log.chunk.bytes", "5000");
      s3.configureCluster(builder);
      try (Cluster cluster = builder.format()) {
        for (Node node : cluster.getNodes()) {
          node.setCommandEditor(
              command -> command.environment().put("AWS_EC2_METADATA_DISABLED", "true"));
          node.start();
        }
        cluster.waitUntilServing();
        s3.createBucket();
        verifyPartition(cluster, s3);
      }
    }
  }

  private static void verifyPartition(Cluster cluster, SeaweedServer s3) throws Exception {
    try (var partition = new TieredPartition(cluster, 101)) {
      partition.writeTransactions();
      partition.waitUntilTiered();

      s3.sendSignal("STOP");
      long endOffset = partition.listOffset(OffsetSpec.latest());
      partition.writeTransactions();
      assertThat(partition.listOffset(OffsetSpec.earliestLocal()))
          .isLessThanOrEqualTo(endOffset + 1);
      s3.sendSignal("CONT");

      partition.waitUntilTiered();
      partition.moveTo(102);
      partition.verifyReads();
    }
    var topicId =
        cluster
            .getAdmin()
            .describeTopics(List.of(TieredPartition.TOPIC))
            .allTopicNames()
            .get()
            .get(TieredPartition.TOPIC)
            .topicId();
    String prefix = "%s/%s-0/".formatted(TieredPartition.TOPIC, topicId);
    assertThat(s3.listObjects(prefix)).contains(".log", ".txnindex", "00000000000000000000-");
    cluster.getAdmin().deleteTopics(List.of(TieredPartition.TOPIC)).all().get();
    cluster.waitUntil(
        "the deletion of the objects", () -> !s3.listObjects(prefix).contains("-0/0000"));
  }
}
