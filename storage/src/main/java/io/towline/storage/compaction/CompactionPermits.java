package io.towline.storage.compaction;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.protocol.record.RecordBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Limits the number of a broker's data directories that compact concurrently, and so the heap of
 * their passes. Permits are granted in request order. Thread-safe.
 */
public final class CompactionPermits {
  /** A holder without progress for this long is not counted, since its disk may never respond. */
  static final long STALL_TIMEOUT_NANOS = TimeUnit.MINUTES.toNanos(1);

  private static final long POLL_INTERVAL_MS = 50;

  private final int permitCount;
  private final LongSupplier clockNanos;

  /** The holders and then the waiters, in request order. */
  @GuardedBy("this")
  private final List<Permit> queue = new ArrayList<>();

  /** The reusable handle of one data directory. */
  public final class Permit {
    private volatile long progressNanos;

    private Permit() {}

    /**
     * Waits for the permit, and returns false if {@code isCanceled} ends the wait. Call {@link
     * #release} in both cases.
     */
    public boolean acquire(BooleanSupplier isCanceled) {
      synchronized (CompactionPermits.this) {
        queue.add(this);
        try {
          for (recordProgress(); countActivePredecessors() >= permitCount; recordProgress()) {
            if (isCanceled.getAsBoolean()) {
              return false;
            }
            CompactionPermits.this.wait(POLL_INTERVAL_MS);
          }
          return true;
        } catch (InterruptedException _) {
          Thread.currentThread().interrupt();
          return false;
        }
      }
    }

    public void recordProgress() {
      progressNanos = clockNanos.getAsLong();
    }

    public void release() {
      synchronized (CompactionPermits.this) {
        queue.remove(this);
        CompactionPermits.this.notifyAll();
      }
    }

    @GuardedBy("CompactionPermits.this")
    private long countActivePredecessors() {
      return queue.subList(0, queue.indexOf(this)).stream()
          .filter(other -> progressNanos - other.progressNanos < STALL_TIMEOUT_NANOS)
          .count();
    }
  }

  CompactionPermits(int permitCount, LongSupplier clockNanos) {
    this.permitCount = permitCount;
    this.clockNanos = clockNanos;
  }

  /** Admits as many passes as fit in a quarter of {@code heapBytes}, and at least one. */
  public static CompactionPermits createForHeap(long heapBytes, long bufferBytes) {
    // A pass holds two key tables during a resize, and four copies of a decompressed batch, for
    // which Produce admits 1/16 of the heap.
    double passBytes =
        2.0 * bufferBytes
            + 4.0 * Math.min(heapBytes / 16, RecordBatch.DEFAULT_MAX_DECOMPRESSED_BYTES);
    return new CompactionPermits(
        Math.max(1, (int) (heapBytes / 4.0 / passBytes)), System::nanoTime);
  }

  public Permit createPermit() {
    return new Permit();
  }
}
