package io.towline.systemtests.share;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Sends the same share group requests, valid and invalid, to a stock broker and a Towline broker.
 */
class ShareDifferentialTest {
  @TempDir Path directory;

  @Test
  void answersAsStockDoes() throws Exception {
    assertThat(String.join("\n", runScript(Distribution.TOWLINE)))
        .isEqualTo(String.join("\n", runScript(Distribution.STOCK_4_4)));
  }

  private List<String> runScript(Distribution distribution) throws Exception {
    try (Cluster cluster =
            ShareFixture.describeCluster(
                    Files.createDirectory(directory.resolve(distribution.name())),
                    distribution,
                    1,
                    distribution)
                .start();
        var connection = new WireConnection(cluster.getBrokers().getFirst())) {
      ShareFixture.create(cluster, ShareScript.NAME, 1).sendValues(0, "a", "b", "c", "d");
      String topicId =
          cluster
              .getAdmin()
              .describeTopics(List.of(ShareScript.NAME))
              .allTopicNames()
              .get()
              .get(ShareScript.NAME)
              .topicId()
              .toString();
      Waits.retryUntilSuccess(
          "a loaded coordinator",
          () -> cluster.getAdmin().listConsumerGroupOffsets("any").all().get());
      return new ShareScript(cluster, connection, Uuid.parse(topicId)).run();
    }
  }
}
