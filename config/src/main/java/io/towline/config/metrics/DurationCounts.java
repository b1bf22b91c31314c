package io.towline.config.metrics;

import java.util.Arrays;

/** An immutable histogram with the buckets of a {@link DurationRecorder}. */
public final class DurationCounts {
  public static final DurationCounts EMPTY = new DurationCounts(new long[0]);

  /** Receives the buckets that are not empty, shortest first. */
  public interface BucketVisitor {
    void visitBucket(long micros, long count);
  }

  private final long[] counts;

  DurationCounts(long[] counts) {
    this.counts = counts;
  }

  public long getTotalCount() {
    return Arrays.stream(counts).sum();
  }

  public DurationCounts plus(DurationCounts other) {
    return addMultiple(other, 1);
  }

  public DurationCounts minus(DurationCounts earlier) {
    return addMultiple(earlier, -1);
  }

  public void visitBuckets(BucketVisitor visitor) {
    for (int index = 0; index < counts.length; index++) {
      if (counts[index] > 0) {
        visitor.visitBucket(DurationRecorder.getMidpointMicros(index), counts[index]);
      }
    }
  }

  private DurationCounts addMultiple(DurationCounts other, int factor) {
    long[] sums = Arrays.copyOf(counts, Math.max(counts.length, other.counts.length));
    for (int index = 0; index < other.counts.length; index++) {
      sums[index] += factor * other.counts[index];
    }
    return new DurationCounts(sums);
  }
}
