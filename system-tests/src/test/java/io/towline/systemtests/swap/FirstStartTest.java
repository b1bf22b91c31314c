package io.towline.systemtests.swap;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest.Operation;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest.Resource;
import io.towline.protocol.record.RecordBatch;
import io.towline.testkit.AdminOperations;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import io.towline.testkit.WireConnection;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.config.ConfigResource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A stock broker's first start as Towline, when its copy of the metadata is torn and outdated. */
class FirstStartTest {
  private static final String KEY = "ssl.client.auth";

  @Test
  void startsOnceTheQuorumHasDeletedWhatItRefused(@TempDir Path directory) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory)
            .addControllers(1, Distribution.TOWLINE)
            .addBrokers(2, Distribution.STOCK_4_4)
            .start()) {
      Node broker = cluster.getNode(101);
      var resource = new ConfigResource(ConfigResource.Type.BROKER, "101");
      AdminOperations.setConfig(cluster.getAdmin(), resource, KEY, "required");
      cluster.waitUntilBrokersCaughtUp();
      broker.terminate();
      tearLastBatches(
          broker.getDataDirectory().resolve("__cluster_metadata-0/00000000000000000000.log"));

      broker.start(Distribution.TOWLINE);
      assertThat(broker.waitForExit()).contains("dynamic values of " + KEY);

      // The admin client would send this request to the stopped broker.
      try (var connection = new WireConnection(cluster.getNode(1))) {
        var deletion = new Operation(KEY, IncrementalAlterConfigsRequest.DELETE, null);
        var request =
            new IncrementalAlterConfigsRequest(
                List.of(new Resource(resource.type().id(), resource.name(), List.of(deletion))),
                false);
        assertThat(connection.send(request, 1).responses().getFirst().errorCode()).isZero();
      }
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
