package io.towline.systemtests.replica;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.Waits;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.NewTopic;

/** Restores a quorum beside a stock broker that has a snapshot from after the backup. */
final class StaleStockBroker {
  private static final int LOST_PARTITION_COUNT = 20;

  private StaleStockBroker() {}

  /**
   * Creates the topic "lost", restores controller 1 to before it, formats the stock controllers,
   * creates the topic "acknowledged", and returns the topics that the stock broker then lists.
   *
   * @param electStockLeader runs before the stock broker starts
   */
  static Set<String> listTopicsAfterRestore(
      Path directory, int stockControllerCount, Consumer<Cluster> electStockLeader)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addControllers(stockControllerCount, Distribution.STOCK_4_4)
            .addBrokers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.STOCK_4_4)
            .format()) {
      Node restored = cluster.getNode(1);
      Node broker = cluster.getNode(101);
      Node stockBroker = cluster.getNode(102);
      stockBroker.setProperty("metadata.log.max.record.bytes.between.snapshots", "1000");
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();
      restored.pause();
      VolumeSnapshot backup = VolumeSnapshot.create(restored);
      restored.resume();
      long backupOffset = cluster.describeQuorum().highWatermark();
      cluster.createTopics(new NewTopic("lost", LOST_PARTITION_COUNT, (short) 1));
      cluster.waitUntil(
          "a snapshot with the lost topic",
          () ->
              stockBroker.listMetadataFiles(".checkpoint").stream()
                  .anyMatch(file -> Node.parseOffset(file) > backupOffset + LOST_PARTITION_COUNT));
      stockBroker.terminate();
      broker.terminate();
      cluster.getControllers().forEach(Node::kill);

      for (Node lost : cluster.getControllers().subList(1, 1 + stockControllerCount)) {
        Files.move(lost.getDataDirectory(), lost.getDirectory().resolve("lost"));
        lost.formatStorage();
      }
      Files.move(
          broker.getDataDirectory().resolve("__cluster_metadata-0"),
          broker.getDirectory().resolve("lost"));
      backup.restore();
      runTool(
          cluster,
          "recover",
          "--config",
          restored.getConfigFile().toString(),
          "--execute",
          "--trust-clock");
      cluster.getControllers().forEach(Node::start);
      broker.start();
      // The new history passes the offset of the stock broker's snapshot.
      cluster.createTopics(new NewTopic("acknowledged", 10 * LOST_PARTITION_COUNT, (short) 1));
      cluster.waitUntilCaughtUp();
      electStockLeader.accept(cluster);
      cluster.waitUntilCaughtUp();
      broker.terminate();
      stockBroker.start();
      return Waits.retryUntilSuccess(
          "the stock broker serves", () -> cluster.getAdmin().listTopics().names().get());
    }
  }

  static void runTool(Cluster cluster, String... arguments) {
    ChildProcess.run(
            Distribution.TOWLINE.createCommand("quorum", arguments), cluster.getDirectory())
        .requireSuccess();
  }
}
