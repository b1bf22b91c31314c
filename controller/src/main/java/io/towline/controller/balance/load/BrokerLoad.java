package io.towline.controller.balance.load;

import io.towline.metadata.Topic;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * One broker's latest sample. It is immutable, so any thread may read it.
 *
 * @param timeMs the monotonic time of the sample
 * @param keys each replica's {@link #createKey}, sorted
 * @param sizesBytes each replica's size
 * @param volumeIndexes each replica's index in {@code volumes}, or {@link #UNKNOWN}
 * @param byteRates each replica's smoothed growth in bytes per second, or {@link #UNKNOWN}
 * @param latestByteRates as {@code byteRates}, but since the previous sample if that is known
 * @param observedSeconds the time that each rate covers, or {@link #UNKNOWN} outside the ISR
 */
public record BrokerLoad(
    long timeMs,
    Volumes volumes,
    Totals totals,
    long[] keys,
    long[] sizesBytes,
    short[] volumeIndexes,
    float[] byteRates,
    float[] latestByteRates,
    float[] observedSeconds) {
  public static final int UNKNOWN = -1;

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

  /** Returns the volume index of the replica with {@code key}, or {@link #UNKNOWN}. */
  public int findVolumeIndex(long key) {
    int index = Arrays.binarySearch(keys, key);
    return index < 0 ? UNKNOWN : volumeIndexes[index];
  }

  /** Returns the size of the replicas on the volume with {@code volumeIndex}. */
  public long sumSizesBytes(int volumeIndex) {
    return IntStream.range(0, keys.length)
        .filter(index -> volumeIndexes[index] == volumeIndex)
        .mapToLong(index -> sizesBytes[index])
        .sum();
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
            volumes,
            totals,
            new long[indexes.length],
            new long[indexes.length],
            new short[indexes.length],
            new float[indexes.length],
            new float[indexes.length],
            new float[indexes.length]);
    for (int position = 0; position < indexes.length; position++) {
      removed.keys[position] = keys[indexes[position]];
      removed.sizesBytes[position] = sizesBytes[indexes[position]];
      removed.volumeIndexes[position] = volumeIndexes[indexes[position]];
      removed.byteRates[position] = byteRates[indexes[position]];
      removed.latestByteRates[position] = latestByteRates[indexes[position]];
      removed.observedSeconds[position] = observedSeconds[indexes[position]];
    }
    return removed;
  }
}
