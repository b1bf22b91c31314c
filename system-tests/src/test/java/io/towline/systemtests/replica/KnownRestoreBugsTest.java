package io.towline.systemtests.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.testkit.Cluster;
import io.towline.testkit.Distribution;
import io.towline.testkit.TopicAccess;
import java.nio.file.Path;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownRestoreBugsTest {
  @TempDir Path directory;

  // journal/bugs/quorum/Q-050-open-transaction-after-restore.md
  @Test
  void endsATransactionWhoseCoordinatorStateIsLost() throws Exception {
    try (Cluster cluster = RestoredMetadataTest.startTransactionCluster(directory)) {
      RestoredMetadataTest.restoreDuringTransaction(cluster);
      // The initialization of a producer waits for the markers of its predecessor.
      TopicAccess.createTransactionalProducer(cluster, "writer").close();

      var records = TopicAccess.readStable(cluster, "events");

      assertThatThrownBy(() -> assertThat(records).hasSize(1)).isInstanceOf(AssertionError.class);
    }
  }

  // journal/bugs/quorum/Q-027-stock-broker-after-restore.md
  @Test
  void stockBrokerDropsLostMetadataAfterTheRestoredControllerIsRolledBack() throws Exception {
    Set<String> topics =
        StaleStockBroker.listTopicsAfterRestore(
            directory, 0, cluster -> cluster.getNode(1).swap(Distribution.STOCK_4_4));

    assertThatThrownBy(() -> assertThat(topics).containsExactly("acknowledged"))
        .isInstanceOf(AssertionError.class);
  }
}
