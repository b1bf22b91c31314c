package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.stock.DirectoryHandover;
import io.towline.storage.store.LogStore;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownStorageBugsTest {
  private static final int TRANSACTION_INDEX_ENTRY_BYTES = 34;

  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);

  KnownStorageBugsTest() throws IOException {}

  // journal/bug-U-5-missing-transaction-index.md
  @Test
  void conversionHidesAbortedRecordsIfOneOfTwoTransactionIndexesIsMissing() throws IOException {
    var transactions = new ScriptedTransactions(cluster);
    PartitionLog log = first.getReplica(0).getLog();
    Path directory = log.getDirectory();
    transactions.writeRecord(1, 0, 0, "aborted in segment 0");
    transactions.abortTransaction(1, 0);
    log.roll();
    long secondBaseOffset = transactions.writeRecord(2, 0, 0, "aborted in segment 1");
    transactions.abortTransaction(2, 0);
    transactions.writeRecord(3, 0, 0, "committed");
    transactions.commitTransaction(3, 0);
    assertThat(transactions.readCommitted(0)).containsExactly("committed");

    var files = new StockFiles(log);
    LogStore store = first.getReplica(0).getStore();
    store.close(1);
    DirectoryHandover.releaseDirectory(first.disk, store.getDirectory(), store.getLogs());
    files.writeFiles(first.disk, directory);
    first.losePower();
    cluster.electLeader(2, 2, 3);
    assertThat(first.disk.list(directory))
        .contains(StockFiles.getPath(directory, secondBaseOffset, ".log"));
    // The conversion reads stock's producer state only if every segment has an offset index.
    first.disk.replace(StockFiles.getPath(directory, secondBaseOffset, ".index"), new byte[0]);
    // StockFiles writes both entries to one index. The second belongs to the missing file.
    Path indexPath = StockFiles.getPath(directory, 0, ".txnindex");
    byte[] entries = first.disk.readAll(indexPath);
    assertThat(entries).hasSize(2 * TRANSACTION_INDEX_ENTRY_BYTES);
    first.disk.replace(indexPath, Arrays.copyOf(entries, TRANSACTION_INDEX_ENTRY_BYTES));

    var location = new WitnessLocation.OtherDevice(first.paths.getFirst(), Path.of("/witness"));
    DirectoryHandover.acquireDirectory(first.disk, location, first.getDirectoryId(0), 1);
    cluster.start(1);
    cluster.electLeaderOnceInSync(1);
    List<String> values = transactions.readCommitted(0);
    assertThat(values).contains("committed").doesNotContain("aborted in segment 0");

    assertThatThrownBy(() -> assertThat(values).doesNotContain("aborted in segment 1"))
        .isInstanceOf(AssertionError.class);
  }

  // journal/bug-R-29-deleted-records-return.md
  @Test
  void leaderFromTheElrServesNoDeletedRecords() throws IOException {
    cluster.setTopicConfig("min.insync.replicas", "2");
    cluster.writeAndCommit("deleted");
    long startOffset = cluster.writeAndCommit("retained");
    cluster.getBroker(3).shutDown();
    cluster.electLeader(1, 1, 2);
    cluster.getBroker(2).shutDown();
    electSoleIsrMember(1, 2);
    first.getReplica(0).deleteRecords(startOffset);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    assertThat(first.getReplica(0).getLog().getStartOffset()).isEqualTo(startOffset);

    first.shutDown();
    cluster.start(2);
    electSoleIsrMember(2, 1);
    cluster.start(1);
    cluster.runFor(5 * ScriptedCluster.MAX_LAG_MS);
    assertThat(cluster.getPartition().isr()).containsExactlyInAnyOrder(1, 2);
    assertThat(Batches.readValues(cluster.fetchAsConsumer(2, startOffset)))
        .containsExactly("retained");
    FetchResponse.Partition response = cluster.fetchAsConsumer(2, 0);
    assertThat(ErrorCode.forCode(response.errorCode()))
        .isIn(ErrorCode.NONE, ErrorCode.OFFSET_OUT_OF_RANGE);
    List<String> values = Batches.readValues(response);

    assertThatThrownBy(() -> assertThat(values).doesNotContain("deleted"))
        .isInstanceOf(AssertionError.class);
  }

  private void electSoleIsrMember(int leaderId, int elrMemberId) {
    cluster.applyRecord(
        cluster
            .buildChange()
            .setLeader(leaderId)
            .setIsr(new int[] {leaderId})
            .setEligibleLeaderReplicas(new int[] {elrMemberId})
            .build());
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
  }
}
