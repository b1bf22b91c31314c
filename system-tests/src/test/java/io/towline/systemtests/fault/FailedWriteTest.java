package io.towline.systemtests.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.fault.FaultShim;
import io.towline.testkit.fault.ProxyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@NeedsCompiler
class FailedWriteTest {
  // journal/bugs/storage/D-1120-blocked-writes.md
  @Test
  void brokerExitsIfItsMetadataLogLacksSpace(@TempDir Path directory) throws Exception {
    var builder =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(1, Distribution.TOWLINE);
    try (Cluster cluster = builder.format();
        var _ = new ProxyNetwork(cluster)) {
      Node broker = cluster.getBrokers().getFirst();
      cluster.getNodes().forEach(Node::start);
      cluster.waitUntilServing();

      Files.createFile(FaultShim.getFullVolumeFile(broker));
      // The broker may exit before it answers.
      var _ = cluster.getAdmin().createTopics(List.of(new NewTopic("events", 1, (short) 1)));

      assertThat(broker.waitForExit()).contains("Halting", "No space left on device");
      Files.delete(FaultShim.getFullVolumeFile(broker));
      broker.start();
      cluster.waitUntilServing();
    }
  }
}
