package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;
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
