package io.towline.broker.directory;

import io.towline.broker.partition.BatchChecksummer;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReplicaLog;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.Throttle;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.storage.Revision;
import io.towline.storage.log.LogOrigin;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.space.SpaceUse;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves replicas between this broker's log directories. A move copies the committed records in the
 * background. Once those are durable, it copies the rest while it switches the replica over. The
 * copy is always a prefix of the original, so after a crash the longer of the two is the right one.
 * The original is not compacted meanwhile, or the copy could miss a tombstone or a transaction
 * marker. Thread-safe.
 */
public final class ReplicaMoves {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMoves.class);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final long RETRY_BACKOFF_MS = 10;

  /** A move in progress, and the log that it fills. */
  public record Move(PartitionReplica replica, ReplicaLog source, ReplicaLog target) {}

  /**
   * The state of a move before its switch.
   *
   * @param replacementCount that of the source when the copy was empty
   * @param caughtUp the copy's revision when it first had all committed records
   */
  private record Progress(long replacementCount, @Nullable Revision caughtUp) {}

  private final Replicas replicas;
  private final LogDirectories directories;
  private final DirectoryReports reports;
  private final Executor diskExecutor;
  private final Map<PartitionId, Move> moves = new ConcurrentHashMap<>();
  private boolean isClosed;

  public ReplicaMoves(
      Replicas replicas,
      LogDirectories directories,
      DirectoryReports reports,
      Executor diskExecutor) {
    this.replicas = replicas;
    this.directories = directories;
    this.reports = reports;
    this.diskExecutor = diskExecutor;
  }

  public Collection<Move> getMoves() {
    return moves.values();
  }

  /** Returns the log of {@code replica}, or the source of its move until that is deleted. */
  ReplicaLog getSourceLog(PartitionReplica replica) {
    Move move = moves.get(replica.getId());
    return move == null ? replica.getReplicaLog() : move.source;
  }

  /** Starts to move {@code replica} to {@code store}, which replaces any move in progress. */
  public synchronized void start(PartitionReplica replica, LogStore store) {
    Move previous = moves.get(replica.getId());
    if (previous != null && previous.target.getStore().equals(store)) {
      return;
    }
    if (previous != null && isSwitched(previous)) {
      throw new ApiException(
          ErrorCode.KAFKA_STORAGE_ERROR, "The previous move of the replica is being completed");
    }
    cancel(replica.getId());
    if (replica.getStore().equals(store) || !replica.equals(replicas.find(replica.getId()))) {
      return;
    }
    if (isClosed || replica.getLog().getOrigin() != LogOrigin.OWN) {
      throw new ApiException(ErrorCode.REPLICA_NOT_AVAILABLE);
    }
    if (!isOnline(store) || !isOnline(replica.getStore())) {
      throw new ApiException(ErrorCode.KAFKA_STORAGE_ERROR);
    }
    var move =
        new Move(replica, replica.getReplicaLog(), replica.getReplicaLog().createMoveTarget(store));
    moves.put(replica.getId(), move);
    move.source.get().getRewrites().setCompactionPaused(true);
    startCopy(move);
  }

  /**
   * Ends a move, if there is one. The log that the replica does not use is deleted, unless it may
   * be the only durable or readable copy of a record.
   */
  public synchronized void cancel(PartitionId id) {
    Move move = moves.get(id);
    if (move != null) {
      removeMove(move, !isSwitched(move) && isOnline(move.source.getStore()));
    }
  }

  /** Ends the moves that need {@code store}, which must already be offline. */
  public synchronized void cancelAll(LogStore store) {
    for (Move move : moves.values()) {
      if (move.target.getStore().equals(store) || move.replica.getStore().equals(store)) {
        LOG.warn("Abandoning the move of {}: {} is offline", move.replica, store.getDirectory());
        cancel(move.replica.getId());
      }
    }
  }

  /** Leaves one log of each partition, since stock exits on two. It may sync a target. */
  public synchronized void close() {
    isClosed = true;
    for (Move move : moves.values()) {
      try {
        if (isSwitched(move)) {
          move.target.get().flushSegments();
          move.target.getStore().commit();
        }
        removeMove(move, /* deletesUnusedLog= */ true);
      } catch (IOException e) {
        abandonMove(move, e);
      }
    }
  }

  private static boolean isSwitched(Move move) {
    return move.target.get().equals(move.replica.getLog());
  }

  private boolean isActive(Move move) {
    return move.equals(moves.get(move.replica.getId()));
  }

  private boolean isOnline(LogStore store) {
    return directories.isOnline(directories.getDirectory(store));
  }

  private void removeMove(Move move, boolean deletesUnusedLog) {
    moves.remove(move.replica.getId());
    move.replica.getLog().getRewrites().setCompactionPaused(false);
    ReplicaLog unused = isSwitched(move) ? move.source : move.target;
    if (deletesUnusedLog) {
      unused.getStore().delete(unused.get());
    } else {
      directories.addUnclaimedLog(unused);
    }
  }

  private synchronized void abandonMove(Move move, IOException cause) {
    if (isActive(move)) {
      LOG.error(
          "Cannot move {} to {}: {}",
          move.replica,
          move.target.getStore().getDirectory(),
          cause.toString());
      cancel(move.replica.getId());
    }
  }

  private void startCopy(Move move) {
    var progress = new Progress(move.source.get().getSegments().getReplacementCount(), null);
    diskExecutor.execute(() -> {
      try {
        // A small log is copied before the next periodic measurement.
        move.target.getStore().getSpace().measure();
        // A compaction that needs further checksums restarts the copy.
        BatchChecksummer.saveChecksums(move.replica, move.source, move.target.get());
      } catch (IOException e) {
        abandonMove(move, e);
        return;
      }
      copyChunk(move, progress);
    });
  }

  private void copyChunk(Move move, Progress progress) {
    if (!isActive(move)) {
      return;
    }
    Throttle throttle = replicas.getBroker().getMoveThrottle();
    if (throttle.getDelayMs() > 0
        || move.target.getStore().isOverloaded()
        || !move.target.getStore().getSpace().allowsWrite(SpaceUse.MOVE)) {
      copyChunkLater(move, progress);
      return;
    }
    PartitionLog source = move.source.get();
    // The copy lacks the start state, so a crash must not leave it ahead of the source.
    long startOffset = move.replica.getDurableLocalStartOffset();
    long maxOffset = Math.min(source.getHighWatermark(), source.getDurableEndOffset());
    long offset = Math.max(move.target.get().getEndOffset(), startOffset);
    try {
      ByteBuffer batches = source.read(offset, maxOffset, throttle.limitBytes(CHUNK_BYTES), true);
      throttle.recordBytes(batches.remaining());
      continueMove(move, progress, batches, startOffset, maxOffset);
    } catch (IOException e) {
      abandonMove(move, e);
    }
  }

  private void copyChunkLater(Move move, Progress progress) {
    replicas
        .getBroker()
        .getScheduler()
        .schedule(() -> diskExecutor.execute(() -> copyChunk(move, progress)), RETRY_BACKOFF_MS);
  }

  private synchronized void continueMove(
      Move move, Progress previous, ByteBuffer batches, long startOffset, long maxOffset) {
    if (!isActive(move)) {
      return;
    }
    if (!move.source.hasPrefix(move.target)) {
      LOG.warn("Abandoning the move of {}: its log was truncated", move.replica);
      cancel(move.replica.getId());
      return;
    }
    PartitionLog target = move.target.get();
    if (move.source.get().getSegments().getReplacementCount() != previous.replacementCount) {
      // A repair can bring in the segments of a replica that has compacted more.
      target.restartAt(0);
      startCopy(move);
      return;
    }
    // The copy may outlast its source, and must not start at its first local record then.
    move.target.copyRemotePrefix(move.source);
    move.target.appendCopy(move.source, startOffset, batches);
    boolean isCaughtUp = !batches.hasRemaining() || target.getEndOffset() >= maxOffset;
    Progress progress =
        isCaughtUp && previous.caughtUp == null
            ? new Progress(previous.replacementCount, target.getRevision())
            : previous;
    if (progress.caughtUp != null
        && target.isDurable(progress.caughtUp)
        && move.replica.switchLog(move.target)) {
      move.source.get().setPolicy(LogPolicy.RETAIN_ALL);
      directories.countMove(move.source.getStore(), move.target.getStore());
      finishWhenDurable(move, target.getRevision(), move.target.getStore().requestCheckpointSave());
    } else if (isCaughtUp) {
      copyChunkLater(move, progress);
    } else {
      diskExecutor.execute(() -> copyChunk(move, progress));
    }
  }

  private synchronized void finishWhenDurable(Move move, Revision switched, Future<Void> save) {
    if (!isActive(move)) {
      return;
    }
    if (!move.target.get().isDurable(switched) || !save.isDone()) {
      replicas
          .getBroker()
          .getScheduler()
          .schedule(() -> finishWhenDurable(move, switched, save), RETRY_BACKOFF_MS);
      return;
    }
    removeMove(move, /* deletesUnusedLog= */ true);
    reports.reportDirectory(move.replica);
    LOG.info("Moved {} to {}", move.replica, move.target.getStore().getDirectory());
  }
}
