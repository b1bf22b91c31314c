package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MissingMarkerTest {
  @ParameterizedTest
  @CsvSource({"true, false, second", "true, true, first", "false, false, second"})
  void keepsTheOutcomeOfATransactionWhoseMarkerSegmentIsMissing(
      boolean savesState, boolean commitsFirst, String expectedValue) throws IOException {
    ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
    var transactions = new ScriptedTransactions(cluster);
    ScriptedBroker leader = cluster.getBroker(1);
    PartitionLog log = leader.getReplica(0).getLog();
    cluster.writeAndCommit("x".repeat(savesState ? 200_000 : 1));
    transactions.writeRecord(1, 0, 0, "first");
    log.roll();
    endTransaction(transactions, commitsFirst);
    log.roll();
    transactions.writeRecord(1, 0, 1, "second");
    endTransaction(transactions, !commitsFirst);
    leader.getReplica(0).getStore().checkpoint();
    leader.disk.openVolume(leader.paths.getFirst()).sync();
    leader.shutDown();
    leader.disk.delete(StockFiles.getPath(log.getDirectory(), 2, ".log"));
    cluster.start(1);
    cluster.getBroker(2).losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ true);
    for (int brokerId = 1; brokerId <= 2; brokerId++) {
      cluster.electLeaderOnceInSync(brokerId);
      assertThat(transactions.readCommitted(1)).containsExactly(expectedValue);
    }
  }

  private static void endTransaction(ScriptedTransactions transactions, boolean commits) {
    if (commits) {
      transactions.commitTransaction(1, 0);
    } else {
      transactions.abortTransaction(1, 0);
    }
  }
}
