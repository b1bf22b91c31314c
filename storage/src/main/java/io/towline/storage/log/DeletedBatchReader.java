package io.towline.storage.log;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.Records;
import io.towline.storage.cache.FileCache;
import io.towline.storage.segment.Segment;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Reads selected batches after {@link Log#deletePrefix} has removed them. It delays neither that
 * call nor the removal of the files, which it reads through descriptors that are opened before.
 */
public final class DeletedBatchReader implements AutoCloseable {
  /** Bounds the descriptors that a removal leaves open. Further segments become unreadable. */
  private static final int MAX_OPEN_FILE_COUNT = 64;

  private final Log log;
  private final Map<Long, Records> cachedBatches = new HashMap<>();
  private final Map<Long, SegmentReads.Plan> plans = new HashMap<>();

  @GuardedBy("this")
  private final Set<Segment> neededSegments = new HashSet<>();

  @GuardedBy("this")
  private final Map<Segment, FileCache.Lease> leases = new HashMap<>();

  /** Locates the batches at {@code offsets} without I/O. Call it before their deletion. */
  public DeletedBatchReader(Log log, long[] offsets) {
    this.log = log;
    synchronized (log) {
      for (long offset : offsets) {
        Records cached = log.readCached(offset, Long.MAX_VALUE, 1, true);
        if (cached != null) {
          cachedBatches.put(offset, cached);
        } else {
          var plan = SegmentReads.Plan.create(log, offset);
          plans.put(offset, plan);
          neededSegments.add(plan.segment());
        }
      }
      log.deletedBatchReaders.add(this);
    }
  }

  /** Returns the batch that held {@code offset}, which must be one of the constructor's. */
  public ByteBuffer readBatch(long offset) throws IOException {
    SegmentReads.Plan plan = plans.get(offset);
    if (plan == null) {
      return cachedBatches.getOrDefault(offset, Records.EMPTY).toBuffer();
    }
    if (plan.needsIndexFile()) {
      log.writeLock.lock();
      try {
        StoredIndexes.loadEntries(log, plan.segment());
      } finally {
        log.writeLock.unlock();
      }
    }
    FileCache.Lease kept;
    FileCache.Lease lease;
    synchronized (this) {
      kept = leases.get(plan.segment());
      lease = kept == null ? log.files.openForRead(plan.segment().getPath()) : kept;
    }
    try (var _ = kept == null ? lease : null) {
      var scanner = plan.openScanner(log, offset, lease);
      scanner.seek(offset);
      return scanner.read(
          Long.MAX_VALUE, 1, true, plan.epochs(), plan.segmentEndOffset(), ByteBuffer::allocate);
    }
  }

  /** Keeps the file of {@code segment} readable, and returns false if it is not needed or gone. */
  synchronized boolean tryKeepFile(Segment segment) {
    if (leases.size() >= MAX_OPEN_FILE_COUNT || !neededSegments.remove(segment)) {
      return false;
    }
    try {
      leases.put(segment, log.files.openForRead(segment.getPath()));
      return true;
    } catch (IOException _) {
      // readBatch reports the failure, which must not stop the log's flush.
      return false;
    }
  }

  @Override
  public synchronized void close() throws IOException {
    log.deletedBatchReaders.remove(this);
    neededSegments.clear();
    for (FileCache.Lease lease : leases.values()) {
      lease.close();
    }
    leases.clear();
  }
}
