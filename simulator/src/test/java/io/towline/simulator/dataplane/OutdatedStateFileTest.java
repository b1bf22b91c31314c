package io.towline.simulator.dataplane;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Replicas with the same epochs have different batches if one has compacted more. */
class OutdatedStateFileTest {
  @ParameterizedTest
  @CsvSource({"true, commit", "true, flush", "false, commit", "false, flush"})
  void findsAnAbortAmongBatchesThatReplaceThoseOfTheSavedState(boolean isRestart, String lastStep)
      throws IOException {
    var cluster = new ScriptedCluster(1);
    cluster.createTopic(1, 1);
    ScriptedBroker broker = cluster.getBroker(1);
    PartitionLog log = broker.getReplica(0).getLog();
    LogStore store = broker.getReplica(0).getStore();
    cluster.writeAndCommit("first");
    appendBatch(log, 3, Batches.createBatch("last"));
    log.getRecoveryFiles().markStateOutdated();
    store.checkpoint();
    broker.disk.openVolume(broker.paths.getFirst()).sync();

    if (isRestart) {
      log.restartAt(0);
      appendBatch(log, 0, Batches.createBatch("first"));
    } else {
      log.truncate(1);
    }
    appendBatch(log, 1, ScriptedTransactions.createBatch(1, 0, 0, "aborted"));
    appendBatch(
        log,
        2,
        new TransactionMarker(false, 0).buildBatch(1, (short) 0, Batches.TIMESTAMP).toBuffer());
    appendBatch(log, 3, Batches.createBatch("last"));
    if (lastStep.equals("flush")) {
      log.flushSegments();
    }
    store.commit();
    broker.losePower();
    cluster.start(1);
    cluster.electLeader(1, 1);

    assertThat(new ScriptedTransactions(cluster).readCommitted(0)).containsExactly("first", "last");
  }

  private static void appendBatch(PartitionLog log, long offset, ByteBuffer bytes) {
    RecordBatch batch = RecordBatch.wrap(bytes);
    batch.setBaseOffset(offset);
    batch.setLeaderEpoch(0);
    log.append(batch.toBuffer());
  }
}
