package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownStorageBugsTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);

  KnownStorageBugsTest() throws IOException {}

  // journal/bug-D-29-gap-aborts-committed-transaction.md
  @Test
  void conversionKeepsACommitWhoseSegmentAndIndexesAreMissing() throws IOException {
    var transactions = new ScriptedTransactions(cluster);
    PartitionLog log = first.getReplica(0).getLog();
    transactions.writeRecord(1, 0, 0, "committed");
    log.roll();
    transactions.commitTransaction(1, 0);
    log.roll();
    cluster.writeAndCommit("later");
    StockFiles.stopAsStock(first);
    for (String suffix : List.of(".log", ".index", ".timeindex")) {
      first.disk.delete(StockFiles.getPath(log.getDirectory(), 1, suffix));
    }
    StockFiles.convertDirectory(first);
    cluster.start(1);
    cluster.electLeader(1, 1);
    List<String> values = transactions.readCommitted(0);
    assertThat(values).contains("later");

    assertThatThrownBy(() -> assertThat(values).contains("committed"))
        .isInstanceOf(AssertionError.class);
  }
}
