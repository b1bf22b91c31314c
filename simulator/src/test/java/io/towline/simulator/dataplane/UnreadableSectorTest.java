package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.towline.protocol.ErrorCode;
import io.towline.storage.UnreadableLogException;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Reads of one sector of broker 1 fail with EIO. */
class UnreadableSectorTest {
  private static final String LARGE_VALUE = "v".repeat(100_000);

  private final ScriptedCluster cluster = new ScriptedCluster(2);
  private final ScriptedBroker first = cluster.getBroker(1);

  UnreadableSectorTest() throws IOException {
    cluster.createTopic(1, 1, 2, 3);
  }

  @Test
  void repairsASectorFarAfterTheOffsetOfTheFailedRead() throws IOException {
    for (int count = 0; count < 10; count++) {
      cluster.writeAndCommit(LARGE_VALUE);
    }
    markUnreadable(750_000);
    assertThatThrownBy(() -> getLog().read(0, Long.MAX_VALUE, 1 << 20, true))
        .isInstanceOf(UnreadableLogException.class);
    PartitionLog peer = cluster.getBroker(2).getReplica(0).getLog();
    LogStore store = first.getReplica(0).getStore();
    store.setCopyFinder(_ -> List.of(offset -> peer.read(offset, Long.MAX_VALUE, 0, true)));
    store.repairSegments();

    assertThat(getLog().read(0, Long.MAX_VALUE, 1 << 20, true))
        .isEqualTo(peer.read(0, Long.MAX_VALUE, 1 << 20, true));
  }

  @Test
  void givesUpTheDirectoryForAnUncommittedSectorAndCutsTheLogAtTheNextStart() throws IOException {
    cluster.writeAndCommit("a");
    first.isIsolated = true;
    assertThat(cluster.awaitError(first.produce(1, Batches.createBatch(LARGE_VALUE))))
        .isEqualTo(ErrorCode.NONE);
    markUnreadable(50_000);
    first.isIsolated = false;
    cluster.runFor(2 * ScriptedCluster.FETCH_TIMEOUT_MS);
    assertThat(first.getPlane().getStatus().offlineDirectoryCount()).isEqualTo(1);

    first.losePower();
    cluster.electLeader(2, 2, 3);
    cluster.writeAndCommit("b");
    cluster.start(1);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);
    assertThat(first.readLog()).containsExactly("a", "b");
  }

  @Test
  void fetchesAgainWhatStartUpCannotRead() throws IOException {
    cluster.writeAndCommit("a");
    cluster.writeAndCommit(LARGE_VALUE);
    markUnreadable(50_000);
    first.losePower();
    cluster.electLeader(2, 2, 3);
    cluster.start(1);
    cluster.runFor(ScriptedCluster.MAX_LAG_MS);

    assertThat(first.readLog()).containsExactly("a", LARGE_VALUE);
  }

  private void markUnreadable(int position) throws IOException {
    getLog().flushSegments();
    getLog().shrinkCache(0);
    first.disk.markUnreadable(StockFiles.getPath(getLog().getDirectory(), 0, ".log"), position);
  }

  private PartitionLog getLog() {
    return first.getReplica(0).getLog();
  }
}
