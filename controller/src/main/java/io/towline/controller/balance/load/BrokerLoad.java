package io.towline.controller.balance.load;

import io.towline.metadata.Topic;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One broker's latest sample. It is immutable, so any thread may read it.
 *
 * @param timeMs the monotonic time of the sample
 * @param totalBytes the capacity of the directories that accept replicas, or {@link #UNKNOWN}
 * @param usableBytes the free space of those directories, or {@link #UNKNOWN}
 * @param keys each replica's {@link #createKey}, sorted
 * @param sizesBytes each replica's size
 * @param byteRates each replica's smoothed growth in bytes per second, or {@link #UNKNOWN}
 * @param observedSeconds the time that each rate covers, or {@link #UNKNOWN} outside the ISR
 */
public record BrokerLoad(
    long timeMs,
    long totalBytes,
    long usableBytes,
    Totals totals,
    long[] keys,
    long[] sizesBytes,
    float[] byteRates,
    float[] observedSeconds) {
  public static final int UNKNOWN = -1;

  /** A tenth of this is the free space below which a broker refuses producers by default. */
  private static final long MIN_CAPACITY_BYTES = 40L << 30;

  /**
   * Sums over the broker's replicas.
   *
   * @param leaderByteRate the bytes per second that producers write to the partitions that it leads
   * @param rackViolationCount how many of those partitions could use more racks
   * @param laggingCount how many of them have a live replica that has left the ISR
   */
  public record Totals(
      long sizeBytes,
      long leaderByteRate,
      int leaderCount,
      int rackViolationCount,
      int laggingCount) {}

  /** Identifies a partition for one term of the controller, in which topics keep their slots. */
  public static long createKey(Topic topic, int index) {
    return ((long) topic.slot() << Integer.SIZE) | index;
  }

  public static int getTopicSlot(long key) {
    return (int) (key >>> Integer.SIZE);
  }

  public static int getPartitionIndex(long key) {
    return (int) key;
  }

  /** Returns the size of the replica with {@code key}, or 0 if the sample lacks it. */
  public long getSizeBytes(long key) {
    int index = Arrays.binarySearch(keys, key);
    return index < 0 ? 0 : sizesBytes[index];
  }

  /** Returns this sample with only the replicas that {@code later} lacks, and the same totals. */
  BrokerLoad selectRemovedReplicas(BrokerLoad later) {
    int[] indexes =
        IntStream.range(0, keys.length)
            .filter(index -> Arrays.binarySearch(later.keys, keys[index]) < 0)
            .toArray();
    var removed =
        new BrokerLoad(
            timeMs,
            totalBytes,
            usableBytes,
            totals,
            new long[indexes.length],
            new long[indexes.length],
            new float[indexes.length],
            new float[indexes.length]);
    for (int position = 0; position < indexes.length; position++) {
      removed.keys[position] = keys[indexes[position]];
      removed.sizesBytes[position] = sizesBytes[indexes[position]];
      removed.byteRates[position] = byteRates[indexes[position]];
      removed.observedSeconds[position] = observedSeconds[indexes[position]];
    }
    return removed;
  }

  /** Returns the bytes that fit below {@code percent} of the capacity; negative above it. */
  public long getHeadroomBytes(int percent) {
    return computeHeadroomBytes(totalBytes, usableBytes, totals.sizeBytes(), percent);
  }

  /**
   * As {@link #getHeadroomBytes}. The capacity is the logs and the free space, so that other data
   * on a shared volume does not stop every move. An unknown capacity is unlimited.
   */
  public static long computeHeadroomBytes(
      long totalBytes, long usableBytes, long logBytes, int percent) {
    long capacityBytes = Math.min(totalBytes, Math.max(MIN_CAPACITY_BYTES, logBytes + usableBytes));
    return totalBytes <= 0
        ? Long.MAX_VALUE / 4
        : usableBytes - capacityBytes / 100 * (100 - percent);
  }
}
