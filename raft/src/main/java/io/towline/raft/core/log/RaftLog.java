package io.towline.raft.core.log;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.io.StoredState;
import io.towline.raft.core.model.LogMark;
import io.towline.raft.core.model.LogTail;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.runtime.DiskQueue;
import io.towline.raft.core.runtime.ReplicaClock;
import io.towline.storage.EpochCache;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The log, its voter sets and its commit point. Each change applies to memory at once and reaches
 * the disk in order.
 */
public final class RaftLog {
  private static final long SNAPSHOT_BYTES_PER_TAIL = 16 << 20;

  /** A relay's children are seldom more than a few batches behind it. */
  private static final long RELAY_TAIL_BYTES = 4 << 20;

  /** A committed batch leaves the tail after one to two intervals: no live replica lags so far. */
  private static final long TAIL_EXPIRY_INTERVAL_MS = 300_000;

  private static final Logger LOG = LoggerFactory.getLogger(RaftLog.class);

  private final RaftConfig config;
  private final DiskQueue disk;
  private final ReplicaClock clock;

  /** The log end at start-up if a forced recovery of this node wrote the last batch. */
  private @Nullable LogPosition forcedEnd;

  private LogView view;
  private VoterHistory voterHistory;
  private long highWatermark = -1;
  private long storedCommittedOffset;
  private long ownAdditionOffset;
  private long durableOffset;
  private int pendingWriteCount;
  private boolean isRelay;
  private long nextExpiryMs;

  /** The high watermark at the previous expiry, below which the next one evicts. */
  private long nextExpiryOffset;

  /** Counts truncations, so that an earlier append does not report removed records as durable. */
  private int generation;

  public RaftLog(RaftConfig config, DiskQueue disk, ReplicaClock clock, StoredState stored) {
    this.config = config;
    this.disk = disk;
    this.clock = clock;
    view = stored.log();
    storedCommittedOffset = stored.committedOffset();
    ownAdditionOffset = stored.ownAdditionOffset();
    durableOffset = view.endOffset();
    voterHistory = readSnapshotVoters(stored.snapshotControlBatches());
    for (ByteBuffer buffer : stored.logControlBatches()) {
      RecordBatch batch = RecordBatch.wrap(buffer);
      voterHistory = VoterRecords.apply(voterHistory, batch, batch.lastOffset());
      if (batch.endOffset() == view.endOffset()
          && ForcedRecord.isIn(
              batch, view.getPositionAt(batch.baseOffset()).epoch(), config.localId())) {
        forcedEnd = view.end();
      }
    }
  }

  /** Returns whether an operator has chosen this log, and nothing has been appended since. */
  public boolean isEndForced() {
    return view.end().equals(forcedEnd);
  }

  /** Sets whether this broker serves others from its tail. */
  public void setRelay(boolean isRelay) {
    this.isRelay = isRelay;
  }

  public LogView getView() {
    return view;
  }

  public LogPosition getEnd() {
    return view.end();
  }

  public VoterHistory getVoterHistory() {
    return voterHistory;
  }

  /** Returns the highest commit point learned since start-up, or -1. */
  public long getHighWatermark() {
    return highWatermark;
  }

  /** Returns the end of the records known to be committed, which include every snapshot. */
  public long getCommittedOffset() {
    return Math.max(highWatermark, getSnapshotEndOffset());
  }

  /** Returns {@link #getCommittedOffset}, or a later commit point that a previous run stored. */
  long getKnownCommittedOffset() {
    return Math.max(getCommittedOffset(), storedCommittedOffset);
  }

  public long getDurableOffset() {
    return durableOffset;
  }

  public boolean hasPendingWrite() {
    return pendingWriteCount > 0;
  }

  /**
   * Returns whether a release after 0.2.0 has run on this log as a controller of a dynamic quorum.
   */
  public boolean hasCommitPoint() {
    return storedCommittedOffset > 0;
  }

  public boolean isVoterSetCommitted() {
    return voterHistory.offset() < getKnownCommittedOffset();
  }

  /**
   * Returns the voter that this node has added to an even number and has not seen commit, or -1.
   * Half of the previous voters are a majority with it, so a commit could be unknown to the other
   * half. This node therefore does not count that voter, and votes for no equal log. Any other
   * leader is elected by that half without this node, so more than half have the record.
   */
  public int findUncountedVoterId() {
    return voterHistory.offset() + 1 == ownAdditionOffset && !isVoterSetCommitted()
        ? voterHistory.findUnconfirmedVoterId()
        : -1;
  }

  public void advanceHighWatermark(long offset) {
    highWatermark = Math.max(highWatermark, offset);
    // After a restart, a leader must count an added voter, and a follower must keep the voter set.
    long voterSetEndOffset = voterHistory.offset() + 1;
    if (config.canVote()
        && voterSetEndOffset <= highWatermark
        && voterSetEndOffset > storedCommittedOffset) {
      storedCommittedOffset = voterSetEndOffset;
      disk.submit(
          new DiskTask.WriteMark(LogMark.COMMIT_POINT, view.getPositionAt(voterSetEndOffset)));
    }
  }

  /** Stores {@code offset} as {@link LogMark#SOLE_VOTER_COMMIT}, if it follows the voter set. */
  public void storeSoleVoterCommit(long offset) {
    if (offset > Math.max(view.startOffset(), voterHistory.offset())) {
      disk.submit(new DiskTask.WriteMark(LogMark.SOLE_VOTER_COMMIT, view.getPositionAt(offset)));
    }
  }

  /**
   * Returns whether the records from {@code endOffset} on may be removed. If one is committed, the
   * process halts as soon as it has stored that, so that no later start removes them either.
   *
   * @param leaderPosition the end of the leader's epoch or snapshot, for the message
   */
  public boolean checkTruncation(long endOffset, LogPosition leaderPosition) {
    long committedOffset = getKnownCommittedOffset();
    if (endOffset >= committedOffset) {
      return true;
    }
    pendingWriteCount++;
    disk.write(
        new DiskTask.WriteMark(LogMark.COMMIT_POINT, view.getPositionAt(committedOffset)),
        () -> {
          throw new IllegalStateException(
              "Cannot truncate committed records: truncationOffset=%d < committedOffset=%d (leader's %s). The log is unchanged. See docs/operations/recovery.md."
                  .formatted(endOffset, committedOffset, leaderPosition));
        });
    return false;
  }

  /** Assigns the next offset and {@code epoch} to {@code buffer}, and appends it. */
  public void appendAsLeader(int epoch, ByteBuffer buffer) {
    RecordBatch batch = RecordBatch.wrap(buffer);
    batch.setBaseOffset(view.endOffset());
    batch.setLeaderEpoch(epoch);
    addBatch(batch);
    if (voterHistory.offset() == batch.lastOffset() && voterHistory.findUnconfirmedVoterId() >= 0) {
      ownAdditionOffset = batch.endOffset();
      disk.submit(new DiskTask.WriteMark(LogMark.OWN_ADDITION, view.end()));
    }
    write(new DiskTask.Append(batch.toBuffer(), view.end()));
  }

  /**
   * Appends the complete batches of a Fetch response, up to the first from a later epoch than
   * {@code epoch}: the sender may have lost leadership while it read them (KAFKA-18723).
   *
   * @throws MalformedInputException if a batch is corrupt or does not continue the log; nothing is
   *     appended
   */
  public void appendAsFollower(int epoch, ByteBuffer records) {
    var accepted = new ArrayList<RecordBatch>();
    LogPosition end = view.end();
    int sizeBytes = 0;
    for (RecordBatch batch : RecordBatch.split(records)) {
      batch.ensureValid();
      if (batch.leaderEpoch() > epoch) {
        break;
      }
      if (batch.baseOffset() != end.endOffset() || batch.leaderEpoch() < end.epoch()) {
        throw new MalformedInputException("%s does not continue %s".formatted(batch, end));
      }
      accepted.add(batch);
      end = new LogPosition(batch.endOffset(), batch.leaderEpoch());
      sizeBytes += batch.sizeBytes();
    }
    if (!accepted.isEmpty()) {
      accepted.forEach(this::addBatch);
      write(new DiskTask.Append(records.slice(records.position(), sizeBytes), end));
    }
  }

  /** Removes the records that the leader of {@code epoch} lacks, given where their epoch ends. */
  public void truncateToLeader(int epoch, LogPosition leaderEpochEnd) {
    LogPosition localEpochEnd = view.findEpochEnd(leaderEpochEnd.epoch());
    long endOffset = localEpochEnd.endOffset();
    if (leaderEpochEnd.epoch() == 0) {
      endOffset = Math.min(leaderEpochEnd.endOffset(), view.endOffset());
    } else if (localEpochEnd.epoch() == leaderEpochEnd.epoch()) {
      endOffset = Math.min(leaderEpochEnd.endOffset(), endOffset);
    } else if (localEpochEnd.epoch() > leaderEpochEnd.epoch()) {
      // The log starts with a snapshot of an epoch that the leader lacks.
      endOffset = Math.min(leaderEpochEnd.endOffset(), endOffset - 1);
    }
    if (!checkTruncation(endOffset, leaderEpochEnd)) {
      return;
    }
    copyIfDiscarded(endOffset, epoch);
    LOG.info(
        "Truncating the log from {} to offset {}: the leader's epoch ends at {}",
        view.end(),
        endOffset,
        leaderEpochEnd);
    view =
        new LogView(
            view.startOffset(),
            view.getPositionAt(endOffset),
            view.epochs().truncateFromEnd(endOffset),
            view.snapshots(),
            view.tail().truncateTo(endOffset));
    voterHistory = voterHistory.truncateTo(endOffset);
    durableOffset = Math.min(durableOffset, endOffset);
    generation++;
    write(new DiskTask.Truncate(view.end()));
  }

  /** Replaces the whole log with a downloaded snapshot. */
  public void installSnapshot(SnapshotFile snapshot, List<ByteBuffer> controlBatches) {
    LogPosition id = snapshot.id();
    copyIfDiscarded(0, id.epoch());
    LOG.info("Replacing the log that ends at {} with snapshot {}", view.end(), id);
    view = new LogView(id.endOffset(), id, EpochCache.EMPTY, List.of(snapshot), LogTail.EMPTY);
    voterHistory = readSnapshotVoters(controlBatches);
    durableOffset = Math.min(durableOffset, id.endOffset() - 1);
    generation++;
    advanceHighWatermark(id.endOffset());
    write(new DiskTask.InstallSnapshot(id));
  }

  /** Adds a local snapshot, unless a downloaded one has superseded it. */
  public void addSnapshot(SnapshotFile snapshot) {
    if (snapshot.id().endOffset() > getSnapshotEndOffset()) {
      var snapshots = new ArrayList<>(view.snapshots());
      snapshots.add(snapshot);
      view =
          new LogView(
              view.startOffset(), view.end(), view.epochs(), List.copyOf(snapshots), view.tail());
    }
  }

  /** Records that retention has deleted the records and snapshots below {@code startOffset}. */
  public void advanceStartOffset(long startOffset) {
    if (startOffset > view.startOffset()) {
      EpochCache epochs =
          startOffset < view.endOffset()
              ? view.epochs().truncateFromStart(startOffset)
              : EpochCache.EMPTY;
      List<SnapshotFile> snapshots =
          view.snapshots().stream().filter(file -> file.id().endOffset() >= startOffset).toList();
      view = new LogView(startOffset, view.end(), epochs, snapshots, view.tail());
    }
  }

  /** Passes whole batches to {@code consumer}: at once from memory, otherwise after a disk read. */
  public void read(long fromOffset, long toOffset, int maxBytes, Consumer<ByteBuffer> consumer) {
    if (view.tail().contains(fromOffset)) {
      consumer.accept(view.tail().read(fromOffset, toOffset, maxBytes));
    } else {
      disk.read(new DiskTask.ReadLog(fromOffset, toOffset, maxBytes), consumer);
    }
  }

  /** Across a forced recovery, any record may be committed and missing from the leader's log. */
  private void copyIfDiscarded(long fromOffset, int leaderEpoch) {
    if (fromOffset < view.endOffset()
        && ForcedRecord.maySeparateEpochs(view.end().epoch(), leaderEpoch)) {
      disk.submit(new DiskTask.CopyLog(fromOffset, leaderEpoch));
    }
  }

  /** A larger cluster falls further behind in a burst, and the disk serves its observers slowly. */
  private long getTailMaxBytes() {
    SnapshotFile latest = view.findLatestSnapshot();
    long factor = latest == null ? 1 : Math.max(1, latest.sizeBytes() / SNAPSHOT_BYTES_PER_TAIL);
    return (isRelay ? RELAY_TAIL_BYTES : config.tailMaxBytes()) * factor;
  }

  /** Returns the tail without its expired batches, so that its size follows the rate of changes. */
  private LogTail expireTail() {
    if (clock.getNowMs() < nextExpiryMs) {
      return view.tail();
    }
    long expiredOffset = Math.min(nextExpiryOffset, durableOffset);
    nextExpiryMs = clock.getNowMs() + TAIL_EXPIRY_INTERVAL_MS;
    nextExpiryOffset = highWatermark;
    return view.tail().evictBefore(expiredOffset);
  }

  private void addBatch(RecordBatch batch) {
    if (batch.isControl()) {
      voterHistory = VoterRecords.apply(voterHistory, batch, batch.lastOffset());
    }
    LogTail tail =
        expireTail()
            .evict(getTailMaxBytes(), durableOffset)
            .append(batch.baseOffset(), batch.endOffset(), batch.toBuffer());
    view =
        new LogView(
            view.startOffset(),
            new LogPosition(batch.endOffset(), batch.leaderEpoch()),
            view.epochs().assign(batch.leaderEpoch(), batch.baseOffset()),
            view.snapshots(),
            tail);
  }

  private void write(DiskTask task) {
    int writeGeneration = generation;
    long endOffset = view.endOffset();
    pendingWriteCount++;
    disk.write(
        task,
        () -> {
          pendingWriteCount--;
          if (writeGeneration == generation) {
            durableOffset = endOffset;
          }
        });
  }

  long getSnapshotEndOffset() {
    SnapshotFile latest = view.findLatestSnapshot();
    return latest == null ? 0 : latest.id().endOffset();
  }

  private VoterHistory readSnapshotVoters(List<ByteBuffer> controlBatches) {
    VoterHistory history = VoterHistory.createStatic(config.staticVoters());
    for (ByteBuffer batch : controlBatches) {
      history = VoterRecords.apply(history, RecordBatch.wrap(batch), getSnapshotEndOffset() - 1);
    }
    return history;
  }
}
