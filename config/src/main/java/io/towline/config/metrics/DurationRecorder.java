package io.towline.config.metrics;

import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Counts durations in fixed memory, with one atomic addition each. Thread-safe. */
public final class DurationRecorder {
  /**
   * With 16 buckets for each power of two, a midpoint is within 3.2% or 1 microsecond of a value.
   */
  private static final int PRECISION_BITS = 4;

  /** About 18 minutes. Longer durations count as this. */
  private static final long MAX_MICROS = (1L << 30) - 1;

  private final AtomicLongArray counts = new AtomicLongArray(getBucketIndex(MAX_MICROS) + 1);

  public void recordNanos(long nanos) {
    counts.incrementAndGet(getBucketIndex(Math.clamp(nanos / 1000, 0L, MAX_MICROS)));
  }

  /** Returns the counts since this recorder was created. */
  public DurationCounts getCounts() {
    int length = counts.length();
    while (length > 0 && counts.get(length - 1) == 0) {
      length--;
    }
    return new DurationCounts(IntStream.range(0, length).mapToLong(counts::get).toArray());
  }

  static long getMidpointMicros(int bucketIndex) {
    int shift = Math.max(0, (bucketIndex >> PRECISION_BITS) - 1);
    long leadingBits = bucketIndex - ((long) shift << PRECISION_BITS);
    return (leadingBits << shift) + (1L << shift) / 2;
  }

  private static int getBucketIndex(long micros) {
    int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(micros) - 1 - PRECISION_BITS);
    return (shift << PRECISION_BITS) + (int) (micros >> shift);
  }
}
