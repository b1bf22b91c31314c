package io.towline.systemtests.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.Uuid;
import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Waits;
import io.towline.testkit.WireConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Sends the same group requests, valid and invalid, to a stock broker and a Towline broker. */
class GroupDifferentialTest {
  @TempDir Path directory;

  @Test
  void answersAsStockDoes() throws Exception {
    assertThat(String.join("\n", runScript(Distribution.TOWLINE)))
        .isEqualTo(String.join("\n", runScript(Distribution.STOCK_4_4)));
  }

  private List<String> runScript(Distribution distribution) throws Exception {
    try (Cluster cluster =
            new ClusterBuilder(Files.createDirectory(directory.resolve(distribution.name())))
                .addControllers(1, distribution)
                .addBrokers(1, distribution)
                .setProperty("offsets.topic.replication.factor", "1")
                .setProperty("offsets.topic.num.partitions", "1")
                .setProperty("group.initial.rebalance.delay.ms", "0")
                .setProperty("group.consumer.assignment.interval.ms", "0")
                .setProperty("group.consumer.assignor.offload.enable", "false")
                .start();
        var connection = new WireConnection(cluster.getBrokers().getFirst())) {
      String topicId =
          cluster
              .getAdmin()
              .createTopics(List.of(new NewTopic(GroupScript.TOPIC, 2, (short) 1)))
              .topicId(GroupScript.TOPIC)
              .get()
              .toString();
      Waits.retryUntilSuccess(
          "a loaded coordinator",
          () -> cluster.getAdmin().listConsumerGroupOffsets("any").all().get());
      return new GroupScript(connection, Uuid.parse(topicId)).run();
    }
  }
}
