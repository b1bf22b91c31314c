package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.record.Compression;
import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Stock never writes compressed metadata batches, so these tests prove that it reads them. */
class MetadataCompressionTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"STOCK_4_4", "STOCK_4_0", "STOCK_3_9"})
  void stockControllerAndBrokerReadCompressedLogAndReloadItFromDisk(Distribution stock)
      throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, stock)
            .addBrokers(1, stock)
            .setProperty("towline.controller.compression.enable", "true")
            .start()) {
      Node controller = cluster.getControllers().getFirst();
      Node broker = cluster.getBrokers().getFirst();
      controller.swap(Distribution.TOWLINE);
      cluster.waitUntilServing();

      // One record that is much longer than its compressed form must stay uncompressed.
      String replicas = String.join(",", Collections.nCopies(5000, "0:101"));
      cluster.createTopics(
          new NewTopic("long-record", 1, (short) 1)
              .configs(Map.of("leader.replication.throttled.replicas", replicas)));
      cluster.createTopics(new NewTopic("many-records", 100, (short) 1));
      cluster.waitUntil(
          "the broker has stored a zstd batch",
          () -> listCodecs(broker).contains(Compression.ZSTD));

      controller.swap(stock);
      broker.terminate();
      broker.start();
      cluster.waitUntilServing();
      cluster.createTopics(new NewTopic("after-rollback", 1, (short) 1));
      assertThat(listCodecs(controller)).contains(Compression.ZSTD);
      assertThat(
              cluster
                  .getAdmin()
                  .describeTopics(List.of("many-records"))
                  .allTopicNames()
                  .get()
                  .values())
          .singleElement()
          .satisfies(topic -> assertThat(topic.partitions()).hasSize(100));
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  private static Set<Compression> listCodecs(Node node) throws IOException {
    var codecs = new HashSet<Compression>();
    for (Path segment : node.listMetadataFiles(".log")) {
      RecordBatch.split(ByteBuffer.wrap(Files.readAllBytes(segment)))
          .forEach(batch -> codecs.add(batch.compression()));
    }
    return codecs;
  }
}
