package io.towline.broker.partition;

import io.towline.protocol.ErrorCode;
import io.towline.storage.log.PartitionLog;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Advances a replica's start offset. If the {@link BatchChecksummer} needs any of the deleted
 * batches, that waits for a disk thread, so the write-ahead log never has a deletion without its
 * checksums. Appends and replication continue meanwhile. The replica's lock guards it.
 */
final class RecordDeleter {
  /** The records below {@code offset}, of which the last has {@code lastEpoch}. */
  private record Deletion(long offset, int lastEpoch) {}

  private final PartitionReplica replica;
  private final ReplicaState state;
  private final LocalBroker broker;

  /** The latest deletion that waits for the disk thread. */
  private @Nullable Deletion pending;

  /** Completes when the disk thread's running task ends. */
  private volatile @Nullable CompletableFuture<Void> completion;

  RecordDeleter(PartitionReplica replica, ReplicaState state, LocalBroker broker) {
    this.replica = replica;
    this.state = state;
    this.broker = broker;
  }

  /** Deletes the committed records below {@code offset}, both remote and local ones. */
  void advanceStartOffset(long offset) {
    PartitionLog log = state.getLog();
    if (offset <= log.getLogStartOffset()
        || (pending != null && offset <= pending.offset && isCommitted(pending))) {
      return;
    }
    if (BatchChecksummer.listMissingOffsets(state.getReplicaLog(), offset).length == 0) {
      deleteRecords(offset);
      return;
    }
    pending = new Deletion(offset, log.getEpochHistory().getEpochAt(offset - 1));
    if (completion == null) {
      startReads(pending);
    }
  }

  /** Returns null unless a deletion waits. Needs no lock. */
  @Nullable CompletableFuture<Void> getCompletion() {
    return completion;
  }

  private void startReads(Deletion deletion) {
    var future = new CompletableFuture<Void>();
    completion = future;
    broker
        .getDiskExecutor()
        .getExecutor(replica.getStore())
        .execute(() -> {
          BatchChecksummer.addChecksums(replica, deletion.offset);
          finishDeletion(deletion);
          future.complete(null);
        });
  }

  private void finishDeletion(Deletion deletion) {
    synchronized (replica) {
      if (replica.getCloseError() == ErrorCode.NONE && isCommitted(deletion)) {
        deleteRecords(deletion.offset);
      }
      if (pending == null || deletion.equals(pending)) {
        pending = null;
        completion = null;
      } else {
        startReads(pending);
      }
    }
  }

  /** Whether the log still has those records, which an unclean election can have replaced. */
  private boolean isCommitted(Deletion deletion) {
    PartitionLog log = state.getLog();
    return deletion.offset > log.getLogStartOffset()
        && deletion.offset <= log.getHighWatermark()
        && log.getEpochHistory().getEpochAt(deletion.offset - 1) == deletion.lastEpoch;
  }

  private void deleteRecords(long offset) {
    state
        .getReplicaLog()
        .deleteLocalRecords(
            offset, state.getLog().getRemotePrefix().getPrefix().deleteBelow(offset));
    if (replica.isLeader()) {
      state.notifyWatchers(ReplicaWatcher.Change.STATE);
    }
  }
}
