package io.towline.storage.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.config.metrics.DurationRecorder;
import io.towline.storage.disk.Volume;
import io.towline.storage.log.LogOwner;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import io.towline.storage.space.FreeSpace;
import io.towline.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The pending writes of one store's logs: the heap that their cached batches take, and the flushes
 * and reads that they have requested. Thread-safe.
 */
final class StoreWrites implements LogOwner {
  private static final Logger LOG = LoggerFactory.getLogger(StoreWrites.class);

  /** Appends are delayed when a slow checkpoint lets the write-ahead log grow by this factor. */
  private static final int MAX_WAL_GROWTH = 4;

  /** The unwritten batches of logs that are catching up take at most this part of the cache. */
  private static final int CATCH_UP_CACHE_DIVISOR = 6;

  private final LogStore store;
  private final StoreConfig config;
  private final FlushQueue flushes = new FlushQueue();

  @GuardedBy("itself")
  private final SequencedMap<PartitionLog, Long> truncationReads = new LinkedHashMap<>();

  /** The heap that the logs' cached batches take. */
  private final AtomicLong cachedBytes = new AtomicLong();

  private final DurationRecorder bypassSyncDurations = new DurationRecorder();

  StoreWrites(LogStore store, StoreConfig config) {
    this.store = store;
    this.config = config;
  }

  DurationRecorder getBypassSyncDurations() {
    return bypassSyncDurations;
  }

  void flushBypassingLogs() throws IOException {
    for (FlushQueue.Flush flush = flushes.takeFlush(); flush != null; flush = flushes.takeFlush()) {
      long startNanos = System.nanoTime();
      try {
        flush.log().flushSegments();
      } finally {
        flushes.finishFlush(flush);
      }
      if (flush.catchUpBytes() == 0) {
        bypassSyncDurations.recordNanos(System.nanoTime() - startNanos);
      }
    }
  }

  void prepareTruncations() {
    while (true) {
      Map.Entry<PartitionLog, Long> read;
      synchronized (truncationReads) {
        read = truncationReads.pollFirstEntry();
      }
      if (read == null) {
        return;
      }
      try {
        read.getKey().prepareTruncation(read.getValue());
      } catch (IOException e) {
        // The failed read has queued a repair, and the follower keeps retrying.
        LOG.warn("Cannot truncate {}: {}", read.getKey().getDirectory(), e.getMessage());
      }
    }
  }

  long countUnwrittenBytes() {
    return cachedBytes.get() == 0
        ? 0
        : store.registry.getLogs().stream().mapToLong(PartitionLog::getUnwrittenBytes).sum();
  }

  long countUnwrittenSegments() {
    return cachedBytes.get() == 0
        ? 0
        : store.registry.getLogs().stream().mapToLong(PartitionLog::countUnwrittenSegments).sum();
  }

  boolean isWriteBehindDue() {
    return cachedBytes.get() > config.cacheBytes() * 2L / 3;
  }

  boolean isOverloaded() {
    return cachedBytes.get() > config.cacheBytes()
        || store.wal.getPendingBytes() > config.cacheBytes() / MAX_WAL_GROWTH
        || store.wal.getReplayBytes() > (long) store.checkpointBytes * MAX_WAL_GROWTH;
  }

  boolean isCatchUpBacklogged() {
    return flushes.getCatchUpBytes() > config.cacheBytes() / CATCH_UP_CACHE_DIVISOR
        || isOverloaded();
  }

  void writeBehind(Volume volume) throws IOException {
    long budgetBytes = config.cacheBytes() / 3;
    List<PartitionLog> cachedLogs =
        store.registry.getLogs().stream().filter(log -> log.evict(budgetBytes) > 0).toList();
    var writes = new BatchedWrites(volume);
    for (PartitionLog log : cachedLogs) {
      if (log.shrinkCache(budgetBytes / cachedLogs.size())) {
        writes.countWrite();
      }
    }
  }

  @Override
  public WriteAheadLog getWriteAheadLog() {
    return store.wal;
  }

  @Override
  public FreeSpace getSpace() {
    return store.space;
  }

  @Override
  public int getBypassBytes() {
    return config.bypassBytes();
  }

  @Override
  public void markCheckpointStale() {
    store.checkpointer.markStale();
  }

  @Override
  public void countCachedBytes(long deltaBytes) {
    cachedBytes.addAndGet(deltaBytes);
    if (deltaBytes > 0) {
      config.cachePool().forceReserve(deltaBytes);
      if (isWriteBehindDue()) {
        store.workers.signalCacheWriter();
      }
    } else {
      config.cachePool().release(-deltaBytes);
    }
  }

  @Override
  public void scheduleTruncationRead(PartitionLog log, long offset) {
    synchronized (truncationReads) {
      truncationReads.put(log, offset);
    }
    store.workers.signalTruncationReader();
  }

  @Override
  public void scheduleFlush(PartitionLog log) {
    if (flushes.addLog(log)) {
      store.workers.signalFlusher();
    }
  }

  @Override
  public void scheduleCatchUpFlush(PartitionLog log, int sizeBytes) {
    if (flushes.addCatchUpLog(log, sizeBytes)) {
      store.workers.signalFlusher();
    }
  }

  @Override
  public void scheduleRemoval(Path path) {
    store.remover.addPath(path);
    store.workers.signalRemover();
  }

  @Override
  public void scheduleRepair(PartitionLog log, Segment segment, long offset, IOException failure) {
    store.repairs.addSegment(log, segment, offset, failure);
  }
}
