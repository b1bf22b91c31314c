package io.towline.systemtests.tiered;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.TieredClusters;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock and Towline lead one tiered partition in turn, and read each other's segments. */
class TieredSwapTest {
  @TempDir Path directory;

  @Test
  void servesEveryRecordAfterMovesASwapAndARollback() throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            // A swap can interrupt an upload, whose objects stay for four copy timeouts.
            .setProperty("towline.remote.log.copy.timeout.ms", "15000")
            .setProperty("transaction.state.log.num.partitions", "1")
            .setProperty("transaction.state.log.replication.factor", "2")
            .setProperty("transaction.state.log.min.isr", "1");
    Path store = TieredClusters.useDirectoryStore(builder, directory, 2);
    try (Cluster cluster = builder.start();
        var partition = new TieredPartition(cluster, 102)) {
      Node stock = cluster.getNode(102);
      partition.writeTransactions();
      partition.waitUntilTiered();

      for (Distribution next : List.of(Distribution.TOWLINE, Distribution.STOCK_4_4)) {
        stock.swap(next);
        partition.verifyReads();
        partition.writeTransactions();
        partition.waitUntilTiered();
      }

      partition.moveTo(101);
      partition.verifyReads();
      partition.writeTransactions();
      partition.waitUntilTiered();

      // A new stock replica discards its producer snapshot. Only Towline's transaction indexes show
      // it where the last transaction began, and its own uploads lack that.
      partition.moveTo(102);
      partition.verifyReads();
      partition.writeTransactions();
      partition.waitUntilTiered();

      partition.moveTo(101);
      partition.verifyReads();
      cluster.getAdmin().deleteTopics(List.of(TieredPartition.TOPIC)).all().get();
      cluster.waitUntil(
          "the deletion of the objects", () -> !Files.exists(store.resolve(TieredPartition.TOPIC)));
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }
}
