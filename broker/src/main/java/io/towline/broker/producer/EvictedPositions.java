package io.towline.broker.producer;

import io.towline.protocol.record.RecordBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * The epoch and next sequence of a partition's latest evicted producers, in a tenth of an entry's
 * memory. They identify a possible retry whatever its timestamps are. Not thread-safe.
 */
final class EvictedPositions {
  private static final int POSITION_BYTES = 2 * Long.BYTES;
  private static final int RUN_LENGTH = 1024;
  private static final long NO_POSITION = -1;

  /** {@link #RUN_LENGTH} consecutive evictions, sorted by producer id. */
  private static final class Run {
    final long[] producerIds;
    final long[] positions;

    Run(long[] producerIds, long[] positions) {
      LongArrays.quickSort(producerIds, positions);
      this.producerIds = producerIds;
      this.positions = positions;
    }
  }

  /** The oldest is first. */
  private final ArrayDeque<Run> runs = new ArrayDeque<>(0);

  // The evictions after the last run, in their order.
  private final LongArrayList recentIds = new LongArrayList(0);
  private final LongArrayList recentPositions = new LongArrayList(0);

  long estimateBytes() {
    return POSITION_BYTES * ((long) RUN_LENGTH * runs.size() + recentIds.size());
  }

  void addProducer(long producerId, ProducerEntry entry) {
    addPosition(
        producerId, ExpiredProducers.packPosition(entry.getEpoch(), entry.getNextSequence()));
  }

  /** Whether {@code batch} precedes the position at which its producer was evicted. */
  boolean mayBeRetry(RecordBatch batch) {
    long position = findPosition(batch.producerId());
    return position != NO_POSITION
        && ExpiredProducers.precedesPosition(batch.producerEpoch(), batch.baseSequence(), position);
  }

  /** Whether {@code batch} follows all that its producer had written at its eviction. */
  boolean isNextBatch(RecordBatch batch) {
    return findPosition(batch.producerId())
        == ExpiredProducers.packPosition(batch.producerEpoch(), batch.baseSequence());
  }

  /** Removes the oldest positions until the others take at most {@code maxBytes}. */
  void evictDownTo(long maxBytes) {
    while (!runs.isEmpty() && estimateBytes() > maxBytes) {
      runs.removeFirst();
    }
    int excessCount = Math.clamp(recentIds.size() - maxBytes / POSITION_BYTES, 0, recentIds.size());
    if (excessCount > 0) {
      recentIds.removeElements(0, excessCount);
      recentPositions.removeElements(0, excessCount);
      recentIds.trim();
      recentPositions.trim();
    }
  }

  /** Returns pairs of a producer id and a position. */
  long[] encodeValues() {
    var values = new LongArrayList();
    for (Run run : runs) {
      interleaveValues(run.producerIds, run.positions, values);
    }
    interleaveValues(recentIds.toLongArray(), recentPositions.toLongArray(), values);
    return values.toLongArray();
  }

  /** Adds what {@link #encodeValues} returned. */
  void addValues(long[] values) {
    for (int index = 0; index < values.length; index += 2) {
      addPosition(values[index], values[index + 1]);
    }
  }

  private static void interleaveValues(long[] producerIds, long[] positions, LongArrayList target) {
    for (int index = 0; index < producerIds.length; index++) {
      target.add(producerIds[index]);
      target.add(positions[index]);
    }
  }

  private void addPosition(long producerId, long position) {
    int index = recentIds.indexOf(producerId);
    if (index >= 0) {
      recentIds.removeLong(index);
      recentPositions.removeLong(index);
    }
    recentIds.add(producerId);
    recentPositions.add(position);
    if (recentIds.size() == RUN_LENGTH) {
      runs.add(new Run(recentIds.toLongArray(), recentPositions.toLongArray()));
      recentIds.clear();
      recentPositions.clear();
    }
  }

  private long findPosition(long producerId) {
    int recentIndex = recentIds.indexOf(producerId);
    if (recentIndex >= 0) {
      return recentPositions.getLong(recentIndex);
    }
    for (Run run : runs.reversed()) {
      int index = Arrays.binarySearch(run.producerIds, producerId);
      if (index >= 0) {
        return run.positions[index];
      }
    }
    return NO_POSITION;
  }
}
