package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stock broker's first start as Towline, when its copy of the metadata is torn and outdated. */
class FirstStartTest {
  private static final String TOPIC = "__share_group_state";

  @Test
  void startsOnceTheQuorumHasDeletedWhatItRefused(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.STOCK_4_4)
            .start()) {
      Node broker = cluster.getNode(101);
      cluster.createTopics(new NewTopic(TOPIC, Map.of(0, List.of(102, 101))));
      cluster.waitUntil(
          "the replica", () -> Files.exists(broker.getDataDirectory().resolve(TOPIC + "-0")));
      broker.terminate();
      tearLastBatches(
          broker.getDataDirectory().resolve("__cluster_metadata-0/00000000000000000000.log"));

      broker.start(Distribution.TOWLINE);
      assertThat(broker.waitForExit()).contains("the share groups' topic " + TOPIC);

      cluster.deleteTopic(TOPIC);
      broker.start(Distribution.TOWLINE);
      cluster.waitUntilServing();
    }
  }

  /** Appends the start of a batch and then zeros, as a power loss can leave unsynced batches. */
  private static void tearLastBatches(Path segment) throws IOException {
    byte[] header = Arrays.copyOf(Files.readAllBytes(segment), RecordBatch.HEADER_BYTES);
    Files.write(segment, Arrays.copyOf(header, 4096), StandardOpenOption.APPEND);
  }
}
