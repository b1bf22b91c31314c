package io.towline.raft.core.io;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.Witness;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs disk tasks in groups that share one log sync, and keeps the witness in step with them. */
public final class DiskWorker {
  private final RaftStore store;
  private final boolean canVote;
  private final boolean wasLogEmpty;
  private Witness witness;
  private LogPosition writtenEnd;
  private boolean isLogDirty;

  /** Creates a worker. A node that cannot vote promises nothing, so it does not sync its log. */
  public DiskWorker(RaftStore store, StoredState stored, boolean canVote) {
    this.store = store;
    this.canVote = canVote;
    writtenEnd = stored.log().end();
    wasLogEmpty = writtenEnd.endOffset() == 0;
    // Until the core sets the status, no write may erase what the stored witness proves.
    witness =
        new Witness(
            stored.election().epoch(),
            stored.election().getVotedId(),
            writtenEnd,
            WitnessCheck.getRecoveryStatus(stored));
  }

  /**
   * Runs {@code tasks}, which are all that were queued during the previous call.
   *
   * @throws IOException if the disk failed; the process must halt, because a second sync would not
   *     prove that the bytes are durable
   */
  public DiskResult execute(List<DiskTask> tasks) throws IOException {
    try {
      return executeGroup(tasks);
    } catch (IOException e) {
      try {
        // An incomplete log must stay marked. Its next start rewrites the bytes after logEnd.
        setStatus(
            witness.status() == Witness.Status.INCOMPLETE
                ? witness.status()
                : Witness.Status.WRITE_FAILED);
      } catch (IOException witnessFailure) {
        e.addSuppressed(witnessFailure);
      }
      throw e;
    }
  }

  private DiskResult executeGroup(List<DiskTask> tasks) throws IOException {
    var reads = new ArrayList<ByteBuffer>();
    long logStartOffset = -1;
    for (DiskTask task : tasks) {
      switch (task) {
        case DiskTask.Append(ByteBuffer batches, LogPosition logEnd) -> {
          markPartialCopy();
          store.append(batches);
          writtenEnd = logEnd;
          isLogDirty = true;
        }
        case DiskTask.WriteElection write -> writeElection(write);
        case DiskTask.Truncate(LogPosition logEnd) -> truncate(logEnd);
        case DiskTask.CopyLog(long fromOffset, int epoch) -> store.copyLog(fromOffset, epoch);
        case DiskTask.WriteSnapshotChunk(LogPosition id, long position, ByteBuffer bytes) ->
            store.writeSnapshotChunk(id, position, bytes);
        case DiskTask.InstallSnapshot(LogPosition id) -> {
          markPartialCopy();
          store.installSnapshot(id);
          writtenEnd = id;
          // The snapshot can end below the old log. An old witness would then contradict the
          // epoch of the next append.
          updateWitness(witness.withLogEnd(id));
        }
        case DiskTask.WriteMark(LogMark mark, LogPosition position) -> {
          store.syncLog();
          store.writeMark(mark, position);
        }
        case DiskTask.WriteCommittedVoters(CommittedVoters voters) -> {
          store.syncLog();
          store.writeCommittedVoters(voters);
        }
        case DiskTask.WriteGenerations(Map<Integer, Long> generations) ->
            store.writeGenerations(generations);
        case DiskTask.SetWitnessStatus(Witness.Status status) -> {
          syncLog();
          setStatus(status);
        }
        case DiskTask.ReadLog(long fromOffset, long toOffset, int maxBytes) ->
            reads.add(store.readLog(fromOffset, toOffset, maxBytes));
        case DiskTask.ReadSnapshot(LogPosition id, long position, int maxBytes) ->
            reads.add(store.readSnapshot(id, position, maxBytes));
        case DiskTask.ApplyRetention(long wallClockMs) ->
            logStartOffset = store.applyRetention(wallClockMs);
      }
    }
    syncLog();
    return new DiskResult(tasks.size(), reads, logStartOffset);
  }

  private void writeElection(DiskTask.WriteElection write) throws IOException {
    ElectionState election = write.election();
    store.writeElection(election, write.kraftVersion(), write.voterSet());
    // A leader's file holds no vote, but the witness must still cover the one that it cast.
    boolean isVote = election.votedKey() != null && election.getVotedId() != witness.votedId();
    if (isVote || election.epoch() != witness.epoch()) {
      updateWitness(
          new Witness(election.epoch(), election.getVotedId(), witness.logEnd(), witness.status()));
    }
  }

  private void truncate(LogPosition logEnd) throws IOException {
    // The witness goes first: a crash in between must not make the disk look rolled back.
    if (logEnd.endOffset() < witness.logEnd().endOffset()) {
      updateWitness(witness.withLogEnd(logEnd));
    }
    store.truncate(logEnd.endOffset());
    writtenEnd = logEnd;
  }

  private void syncLog() throws IOException {
    if (isLogDirty && canVote) {
      store.syncLog();
      updateWitness(witness.withLogEnd(writtenEnd));
    }
    isLogDirty = false;
  }

  /**
   * Sets INCOMPLETE before an empty UNVERIFIED log gets its first records. Otherwise a restart
   * would treat the partial copy as an intact log.
   */
  private void markPartialCopy() throws IOException {
    if (witness.status() == Witness.Status.UNVERIFIED && wasLogEmpty) {
      setStatus(Witness.Status.INCOMPLETE);
    }
  }

  private void setStatus(Witness.Status status) throws IOException {
    updateWitness(witness.withStatus(status));
  }

  private void updateWitness(Witness updated) throws IOException {
    witness = updated;
    if (canVote) {
      store.writeWitness(updated);
    }
  }
}
