package io.towline.broker.directory;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.ReplicaLog;
import io.towline.broker.partition.Replicas;
import io.towline.broker.partition.Throttle;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.store.LogStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves replicas between this broker's log directories. A move copies the committed records in the
 * background, then the rest while it switches the replica over. The copy is always a prefix of the
 * original, so after a crash the longer of the two is the right one. Thread-safe.
 */
public final class ReplicaMoves {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaMoves.class);
  private static final int CHUNK_BYTES = 1 << 20;
  private static final long RETRY_BACKOFF_MS = 10;

  /** A move in progress, and the log that it fills. */
  public record Move(PartitionReplica replica, ReplicaLog source, ReplicaLog target) {}

  private final Replicas replicas;
  private final LogDirectories directories;
  private final DirectoryReports reports;
  private final Executor diskExecutor;
  private final Map<PartitionId, Move> moves = new ConcurrentHashMap<>();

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

  /** Starts to move {@code replica} to {@code store}, which replaces any move in progress. */
  public synchronized void start(PartitionReplica replica, LogStore store) {
    Move previous = moves.get(replica.getId());
    if (previous != null && previous.target.getStore().equals(store)) {
      return;
    }
    if (previous != null && previous.target.get().equals(replica.getLog())) {
      throw new ApiException(
          ErrorCode.KAFKA_STORAGE_ERROR, "The previous move of the replica is being completed");
    }
    cancel(replica.getId());
    if (!replica.getStore().equals(store) && replica.equals(replicas.find(replica.getId()))) {
      var move =
          new Move(
              replica, replica.getReplicaLog(), replica.getReplicaLog().createMoveTarget(store));
      moves.put(replica.getId(), move);
      diskExecutor.execute(() -> copyChunk(move));
    }
  }

  /** Abandons a move, if there is one, and deletes the copy that the replica does not use. */
  public synchronized void cancel(PartitionId id) {
    Move move = moves.remove(id);
    if (move != null) {
      ReplicaLog unused =
          move.target.get().equals(move.replica.getLog()) ? move.source : move.target;
      unused.getStore().delete(unused.get());
    }
  }

  private void copyChunk(Move move) {
    Throttle throttle = replicas.getBroker().getMoveThrottle();
    if (throttle.getDelayMs() > 0) {
      copyChunkLater(move);
      return;
    }
    PartitionLog source = move.source.get();
    long offset = Math.max(move.target.get().getEndOffset(), source.getStartOffset());
    try {
      ByteBuffer batches =
          source.read(offset, source.getHighWatermark(), throttle.limitBytes(CHUNK_BYTES), true);
      throttle.recordBytes(batches.remaining());
      continueMove(move, batches);
    } catch (IOException e) {
      LOG.error(
          "Cannot move {} to {}: {}",
          move.replica,
          move.target.getStore().getDirectory(),
          e.toString());
      cancel(move.replica.getId());
    }
  }

  private void copyChunkLater(Move move) {
    replicas
        .getBroker()
        .getScheduler()
        .schedule(() -> diskExecutor.execute(() -> copyChunk(move)), RETRY_BACKOFF_MS);
  }

  private synchronized void continueMove(Move move, ByteBuffer batches) {
    if (!move.equals(moves.get(move.replica.getId()))) {
      return;
    }

    if (!directories.isOnline(directories.getDirectory(move.target.getStore()))
        || !move.source.hasPrefix(move.target)) {
      LOG.warn(
          "Abandoning the move of {}: its target failed or its log was truncated", move.replica);
      cancel(move.replica.getId());
      return;
    }
    move.target.appendCopy(move.source, batches);
    if (move.replica.switchLog(move.target)) {
      directories.countMove(move.source.getStore(), move.target.getStore());
      finishWhenDurable(move, move.target.get().getEndOffset());
    } else if (batches.hasRemaining() && !move.target.getStore().isOverloaded()) {
      diskExecutor.execute(() -> copyChunk(move));
    } else {
      copyChunkLater(move);
    }
  }

  private synchronized void finishWhenDurable(Move move, long endOffset) {
    if (!move.equals(moves.get(move.replica.getId()))) {
      return;
    }
    PartitionLog target = move.target.get();
    if (target.getDurableEndOffset() < Math.min(endOffset, target.getEndOffset())) {
      replicas
          .getBroker()
          .getScheduler()
          .schedule(() -> finishWhenDurable(move, endOffset), RETRY_BACKOFF_MS);
      return;
    }
    cancel(move.replica.getId());
    reports.reportDirectory(move.replica);
    LOG.info("Moved {} to {}", move.replica, move.target.getStore().getDirectory());
  }
}
