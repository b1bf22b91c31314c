package io.towline.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.Cluster;
import io.towline.testkit.ClusterBuilder;
import io.towline.testkit.Distribution;
import io.towline.testkit.Node;
import java.nio.file.Path;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.UnsupportedVersionException;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A refusal commits a LeaderChange inside an epoch, which stock never writes but must read. */
class RefusedVoterChangeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @EnumSource(names = {"STOCK_4_4", "STOCK_4_0", "STOCK_3_9"})
  void stockBrokerAndControllerReadTheConfirmationRecord(Distribution stock) throws Exception {
    try (Cluster cluster =
        new ClusterBuilder(directory).addControllers(1, stock).addBrokers(1, stock).start()) {
      Node controller = cluster.getControllers().getFirst();
      controller.swap(Distribution.TOWLINE);
      waitForNewTopic(cluster, "before-refusal");

      assertThatThrownBy(() -> cluster.getAdmin().removeRaftVoter(7, new Uuid(7, 7)).all().get())
          .hasCauseInstanceOf(UnsupportedVersionException.class)
          .hasMessageContaining("kraft.version feature is 0");
      waitForNewTopic(cluster, "after-refusal");
      controller.swap(stock);
      waitForNewTopic(cluster, "after-rollback");

      assertThat(cluster.findStockFaults()).isEmpty();
    }
  }

  private static void waitForNewTopic(Cluster cluster, String name) throws Exception {
    cluster.waitUntilServing();
    cluster.createTopics(new NewTopic(name, 1, (short) 1));
  }
}
