package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.ChildProcess;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MetadataDirectoryTest {
  @TempDir Path directory;

  /** A kill leaves Towline's preallocated segment, or stock's preallocated indexes, behind. */
  @Test
  void passesBetweenTowlineAndStockAfterEachKill() throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE)
            .start()) {
      Node controller = cluster.getControllers().getFirst();
      var topics = new ArrayList<String>();
      for (Distribution next :
          List.of(
              Distribution.STOCK_4_4,
              Distribution.TOWLINE,
              Distribution.STOCK_4_4,
              Distribution.TOWLINE)) {
        topics.add("topic-" + topics.size());
        cluster.createTopics(new NewTopic(topics.getLast(), 1, (short) 1));
        controller.kill();
        String segments =
            controller.listMetadataFiles(".log").stream()
                .map(Path::toString)
                .collect(Collectors.joining(","));
        assertThat(
                ChildProcess.run(
                        Distribution.STOCK_4_4.createCommand(
                            "dump-log", "--cluster-metadata-decoder", "--files", segments),
                        directory)
                    .requireSuccess())
            .contains(topics)
            .doesNotContain("Exception");
        controller.start(next);
        cluster.waitUntilServing();
      }
      assertThat(cluster.getAdmin().listTopics().names().get())
          .containsExactlyInAnyOrderElementsOf(topics);
      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }
}
