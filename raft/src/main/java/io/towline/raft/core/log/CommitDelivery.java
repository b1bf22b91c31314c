package io.towline.raft.core.log;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.record.RecordBatch;
import io.towline.raft.LogPosition;
import io.towline.raft.RaftListener;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.SnapshotFile;
import io.towline.raft.core.runtime.DiskQueue;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Delivers snapshots and committed batches to the listener, in order and without a gap. */
public final class CommitDelivery {
  private static final int READ_BYTES = 1 << 20;

  private final RaftLog log;
  private final DiskQueue disk;
  private final RaftListener listener;
  private long nextOffset;
  private boolean isPaused;
  private boolean isReading;
  private boolean isDownloading;

  /** Whether the last delivery ended a snapshot that has not been reported as current. */
  private boolean isAtSnapshotEnd;

  /** Counts downloads, so that a read that one has overtaken is discarded. */
  private int generation;

  private @Nullable SnapshotAssembler localSnapshot;
  private int reportedLeaderId = ElectionState.NO_LEADER;
  private int reportedEpoch;

  /** The lowest high watermark that a leader has sent since start-up, or -1. */
  private long catchUpOffset = -1;

  public CommitDelivery(RaftLog log, DiskQueue disk, RaftListener listener) {
    this.log = log;
    this.disk = disk;
    this.listener = listener;
  }

  public boolean isPaused() {
    return isPaused;
  }

  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
  }

  /**
   * Records the high watermark of a response, which can be far above the local log. Later commits
   * do not raise the offset that the listener must reach, so constant load cannot postpone its
   * start.
   */
  public void recordLeaderHighWatermark(long offset) {
    if (offset >= 0 && (catchUpOffset < 0 || offset < catchUpOffset)) {
      catchUpOffset = offset;
    }
  }

  /** Returns the end of the records that the listener has received. */
  public long getDeliveredOffset() {
    return nextOffset;
  }

  public void poll() {
    while (!isPaused && !isReading && !isDownloading) {
      SnapshotFile latest = log.getView().findLatestSnapshot();
      if (latest != null && (nextOffset == 0 || nextOffset < log.getView().startOffset())) {
        readLocalSnapshot(latest);
      } else if (nextOffset < log.getCommittedOffset()) {
        readLog();
      } else {
        if (isAtSnapshotEnd && catchUpOffset >= 0 && nextOffset >= catchUpOffset) {
          isAtSnapshotEnd = false;
          listener.handleCurrentSnapshot();
        }
        return;
      }
    }
  }

  /** Reports the leader to the listener if it has changed. */
  public void reportLeader(int leaderId, int epoch) {
    if (leaderId != reportedLeaderId || epoch != reportedEpoch) {
      reportedLeaderId = leaderId;
      reportedEpoch = epoch;
      listener.handleLeaderChange(leaderId, epoch);
    }
  }

  /** Delivers part of a snapshot while it is being downloaded, and suspends all other delivery. */
  public void deliverDownload(LogPosition id, ByteBuffer batches, boolean isFirst, boolean isLast) {
    generation++;
    localSnapshot = null;
    isDownloading = !isLast;
    deliverSnapshot(id, batches, isFirst, isLast);
  }

  public void abandonDownload() {
    isDownloading = false;
  }

  private void readLog() {
    log.read(
        nextOffset,
        log.getCommittedOffset(),
        READ_BYTES,
        beginRead(batches -> {
          // An empty read means that retention has overtaken the listener.
          if (batches.hasRemaining()) {
            nextOffset = RecordBatch.split(batches).getLast().endOffset();
            isAtSnapshotEnd = false;
            listener.handleCommit(batches, Math.max(log.getCommittedOffset(), catchUpOffset));
          } else if (nextOffset >= log.getView().startOffset()) {
            throw new IllegalStateException("The log lacks committed offset " + nextOffset);
          }
        }));
  }

  private void readLocalSnapshot(SnapshotFile latest) {
    SnapshotFile current =
        localSnapshot == null ? null : log.getView().findSnapshot(localSnapshot.getId());
    SnapshotFile file = current == null ? latest : current;
    SnapshotAssembler assembler =
        current == null ? new SnapshotAssembler(file.id()) : requireNonNull(localSnapshot);
    localSnapshot = assembler;
    disk.read(
        new DiskTask.ReadSnapshot(file.id(), assembler.getPosition(), READ_BYTES),
        beginRead(chunk -> handleLocalChunk(file, assembler, chunk)));
  }

  private void handleLocalChunk(SnapshotFile file, SnapshotAssembler assembler, ByteBuffer chunk) {
    if (!chunk.hasRemaining()) {
      if (log.getView().findSnapshot(file.id()) != null) {
        throw new IllegalStateException(
            "%s has no bytes at position %d".formatted(file, assembler.getPosition()));
      }
      return;
    }
    boolean isFirst = assembler.getPosition() == 0;
    boolean isLast = assembler.getPosition() + chunk.remaining() == file.sizeBytes();
    if (isLast) {
      localSnapshot = null;
    }
    deliverSnapshot(file.id(), assembler.addChunk(chunk, isLast), isFirst, isLast);
  }

  private void deliverSnapshot(
      LogPosition id, ByteBuffer batches, boolean isFirst, boolean isLast) {
    if (isLast) {
      nextOffset = id.endOffset();
    }
    isAtSnapshotEnd = isLast;
    listener.handleSnapshotChunk(id, batches, isFirst, isLast);
  }

  private Consumer<ByteBuffer> beginRead(Consumer<ByteBuffer> consumer) {
    int readGeneration = generation;
    isReading = true;
    return bytes -> {
      isReading = false;
      if (readGeneration == generation) {
        consumer.accept(bytes);
      }
    };
  }
}
