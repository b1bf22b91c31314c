package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

/** DeleteRecords has removed the only record of an open transaction, and a follower restarts. */
class DeletedOpenTransactionTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedTransactions transactions = new ScriptedTransactions(cluster);
  private final ScriptedBroker second = cluster.getBroker(2);

  DeletedOpenTransactionTest() throws IOException {
    transactions.writeRecord(1, 0, 0, "deleted");
    cluster.writeAndCommit("later");
    cluster.getBroker(1).getReplica(0).deleteRecords(1);
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isOne();
  }

  @Test
  void keepsTheTransactionOfASavedState() throws IOException {
    second.getReplica(0).getStore().checkpoint();
    second.disk.openVolume(second.paths.getFirst()).sync();
    restartAndElectSecond();

    assertThat(transactions.fetchCommitted(1).lastStableOffset()).isOne();
    transactions.abortTransaction(1, 0);
    assertThat(transactions.readCommitted(1)).containsExactly("later");
  }

  // Expected to fail: journal/bug-D-48-deleted-open-transaction.md
  @Test
  void keepsTheTransactionWithoutASavedState() throws IOException {
    restartAndElectSecond();
    long offset = transactions.fetchCommitted(1).lastStableOffset();

    assertThatThrownBy(() -> assertThat(offset).isOne()).isInstanceOf(AssertionError.class);
  }

  private void restartAndElectSecond() throws IOException {
    second.losePower();
    cluster.restartSecondBroker(/* erasesDisk= */ false);
    cluster.electLeaderOnceInSync(2);
  }
}
