package io.towline.broker.partition;

import io.towline.broker.producer.ProducerSnapshots;
import io.towline.storage.batch.SequenceRun;
import io.towline.storage.log.FollowerOffsets;
import io.towline.storage.log.LogStateProvider;
import io.towline.storage.log.StateSnapshot;
import io.towline.storage.log.TransactionOutcomes;
import java.io.IOException;
import java.util.Map;

/** Gives the store the state of {@code log}, under the lock of {@code replica}. */
record ReplicaStateProvider(ReplicaLog log, PartitionReplica replica) implements LogStateProvider {
  @Override
  public StateSnapshot createSnapshot() {
    synchronized (replica) {
      long endOffset = log.get().getEndOffset();
      return new StateSnapshot(endOffset, ProducerSnapshots.encode(log.getProducers(), endOffset));
    }
  }

  @Override
  public void prepareCompaction() throws IOException {
    BatchChecksummer.addChecksums(replica, log.get().getHighWatermark());
    BatchChecksummer.saveChecksums(replica, log, log.get());
  }

  @Override
  public long reserveAbortMemory() {
    synchronized (replica) {
      return log.getAbortMemory().reserveBytes();
    }
  }

  @Override
  public void releaseAbortMemory() {
    synchronized (replica) {
      log.getAbortMemory().releaseBytes(log.get(), log.getProducers());
    }
  }

  @Override
  public void handleAbortScan() {
    synchronized (replica) {
      log.getProducers().recountTransactionBytes();
    }
  }

  @Override
  public Map<Long, SequenceRun> getSequenceRuns() {
    synchronized (replica) {
      return log.getProducers().getSequenceRuns();
    }
  }

  @Override
  public FollowerOffsets getFollowerOffsets() {
    return replica.getFollowerOffsets();
  }

  @Override
  public boolean isCopyRunning() {
    synchronized (replica) {
      return log.getReplicator().isCopyRunningIn(replica.getLeaderEpoch());
    }
  }

  @Override
  public TransactionOutcomes getTransactionOutcomes() {
    synchronized (replica) {
      return new TransactionOutcomes(
          log.getLastStableOffset(), log.getProducers().getTransactions().getAborted());
    }
  }

  @Override
  public void handleDurableOffset() {
    replica.handleDurableOffset();
  }
}
