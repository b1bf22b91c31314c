package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownConversionBugsTest {
  private final ScriptedCluster cluster = ScriptedCluster.createWithTopic(1);
  private final ScriptedBroker first = cluster.getBroker(1);
  private final PartitionLog log = first.getReplica(0).getLog();

  KnownConversionBugsTest() throws IOException {}

  // journal/bugs/transactions/T-072-retry-of-deleted-batch.md
  @Test
  void storesARetryOnceAfterASwapWithoutItsSegmentOrASnapshot() throws IOException {
    cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "unanswered"));
    first.getReplica(0).deleteRecords(1);
    cluster.runFor(ScriptedCluster.EXCHANGE_MS);
    StockFiles.stopAsStock(first);
    // A Towline replica would supply the state.
    cluster.registerAsStock(2);
    cluster.registerAsStock(3);
    // Retention has removed the segment, and a restart of stock the snapshot.
    for (var path : first.disk.list(log.getDirectory())) {
      if (path.toString().endsWith(".snapshot")) {
        first.disk.delete(path);
      }
    }
    convertAndElect();

    long offset = cluster.writeAndCommit(Batches.createIdempotentBatch(0, 0, "unanswered"));

    assertThatThrownBy(() -> assertThat(offset).isZero()).isInstanceOf(AssertionError.class);
  }

  private void convertAndElect() throws IOException {
    StockFiles.convertDirectory(first);
    cluster.start(1);
    cluster.electLeader(1, 1);
    cluster.electLeaderOnceInSync(1);
  }
}
