package io.towline.storage.store;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.storage.log.PartitionLog;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The logs that bypass the write-ahead log and await a sync of their segments. Those that are
 * catching up go last, and few at a time, since every other sync queues behind their bytes in the
 * device. Thread-safe.
 */
final class FlushQueue {
  private static final int MAX_CATCH_UP_FLUSH_COUNT = 2;

  /** A log to flush. {@code catchUpBytes} is 0 unless the flush has the low priority. */
  record Flush(PartitionLog log, long catchUpBytes) {}

  @GuardedBy("this")
  private final SequencedSet<PartitionLog> urgentLogs = new LinkedHashSet<>();

  @GuardedBy("this")
  private final SequencedMap<PartitionLog, Long> catchUpLogs = new LinkedHashMap<>();

  @GuardedBy("this")
  private final Set<PartitionLog> flushingLogs = new HashSet<>();

  @GuardedBy("this")
  private int catchUpFlushCount;

  @GuardedBy("this")
  private long catchUpBytes;

  /** Returns whether a thread can take a further log. */
  synchronized boolean addLog(PartitionLog log) {
    Long waitingBytes = catchUpLogs.remove(log);
    catchUpBytes -= waitingBytes == null ? 0 : waitingBytes;
    return urgentLogs.add(log) && !flushingLogs.contains(log);
  }

  /** Like {@link #addLog}, at the low priority, for an append of {@code sizeBytes}. */
  synchronized boolean addCatchUpLog(PartitionLog log, int sizeBytes) {
    if (urgentLogs.contains(log)) {
      return false;
    }
    catchUpBytes += sizeBytes;
    catchUpLogs.merge(log, (long) sizeBytes, Long::sum);
    return catchUpFlushCount < MAX_CATCH_UP_FLUSH_COUNT && !flushingLogs.contains(log);
  }

  /** Returns the appended bytes that wait for a flush of the low priority, or are in one. */
  synchronized long getCatchUpBytes() {
    return catchUpBytes;
  }

  /**
   * Returns null if no flush may start. The caller passes any other result to {@link #finishFlush}.
   */
  synchronized @Nullable Flush takeFlush() {
    PartitionLog log = takeIdleLog(urgentLogs);
    if (log != null) {
      urgentLogs.remove(log);
      return new Flush(log, 0);
    }
    log = catchUpFlushCount < MAX_CATCH_UP_FLUSH_COUNT ? takeIdleLog(catchUpLogs.keySet()) : null;
    if (log == null) {
      return null;
    }
    catchUpFlushCount++;
    return new Flush(log, requireNonNull(catchUpLogs.remove(log)));
  }

  synchronized void finishFlush(Flush flush) {
    flushingLogs.remove(flush.log);
    if (flush.catchUpBytes > 0) {
      catchUpFlushCount--;
      catchUpBytes -= flush.catchUpBytes;
    }
  }

  /**
   * A log that is being flushed is left to the thread of that flush, instead of blocking another.
   */
  @GuardedBy("this")
  private @Nullable PartitionLog takeIdleLog(Set<PartitionLog> logs) {
    for (PartitionLog log : logs) {
      if (flushingLogs.add(log)) {
        return log;
      }
    }
    return null;
  }
}
