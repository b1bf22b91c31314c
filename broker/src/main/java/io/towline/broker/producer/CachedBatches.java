package io.towline.broker.producer;

import io.towline.protocol.record.RecordBatch;
import java.util.Arrays;

/**
 * Functions over the array in which a {@link ProducerEntry} caches its recent batches, in order of
 * offset. An object around that array would add a seventh to the memory of each entry. An index is
 * that of a batch's first element.
 *
 * <p>A <em>run</em> has consecutive sequences. A stock leader that has lost the producer's state
 * stores its retries again. Such <em>repeats</em> follow their originals, until the producer
 * continues after the last original.
 */
final class CachedBatches {
  /** A batch takes three longs: its first and last sequence, its base offset and its timestamp. */
  static final int STRIDE = 3;

  /** Producers have this many batches in flight on each connection. */
  static final int MIN_BATCH_COUNT = 5;

  /** Bounds the entry of a producer that does not wait for the high watermark. */
  private static final int MAX_BATCH_COUNT = 1_000;

  private static final int OFFSET = 1;
  private static final int TIMESTAMP = 2;

  private CachedBatches() {}

  static long[] createSingle(int baseSequence, int lastSequence, long offset, long timestamp) {
    return new long[] {packSequences(baseSequence, lastSequence), offset, timestamp};
  }

  static int getBaseSequence(long[] batches, int index) {
    return (int) (batches[index] >>> Integer.SIZE);
  }

  static int getEndSequence(long[] batches, int index) {
    return ((int) batches[index] + 1) & Integer.MAX_VALUE;
  }

  static long getOffset(long[] batches, int index) {
    return batches[index + OFFSET];
  }

  static long getTimestamp(long[] batches, int index) {
    return batches[index + TIMESTAMP];
  }

  /** Returns -1 without a batch. */
  static long getLastOffset(long[] batches) {
    return batches.length == 0 ? -1 : getOffset(batches, batches.length - STRIDE);
  }

  static long findMaxTimestamp(long[] batches) {
    long timestamp = Long.MIN_VALUE;
    for (int index = 0; index < batches.length; index += STRIDE) {
      timestamp = Math.max(timestamp, getTimestamp(batches, index));
    }
    return timestamp;
  }

  static boolean hasSequences(long[] batches, int index, RecordBatch batch) {
    return batches[index] == packSequences(batch);
  }

  /** Returns the index of the batch with the base offset {@code offset}, or -1. */
  static int findBatchAt(long[] batches, long offset) {
    for (int index = 0; index < batches.length; index += STRIDE) {
      if (getOffset(batches, index) == offset) {
        return index;
      }
    }
    return -1;
  }

  /** Returns the index of the first batch at or after {@code offset}, or the array's length. */
  static int findEndIndex(long[] batches, long offset) {
    int index = batches.length;
    while (index > 0 && getOffset(batches, index - STRIDE) >= offset) {
      index -= STRIDE;
    }
    return index;
  }

  /** Returns the index of {@code batch} in the latest run or among its originals, or -1. */
  static int findSequences(long[] batches, RecordBatch batch) {
    long sequences = packSequences(batch);
    int index = findInRun(batches, sequences, batches.length);
    return index >= 0 ? index : findInRun(batches, sequences, findRepeatStart(batches));
  }

  /** Returns the index of the latest run. */
  static int findRunStart(long[] batches) {
    return findRunStart(batches, batches.length);
  }

  /**
   * Returns the index of the first repeat, or 0 unless the latest run has only repeats. A run that
   * starts at the last batch's sequence does not count, because kafkajs reuses that for other
   * records.
   */
  static int findRepeatStart(long[] batches) {
    int runStart = findRunStart(batches);
    for (int index = runStart; index < batches.length; index += STRIDE) {
      int originalIndex = findInRun(batches, batches[index], runStart);
      if (originalIndex < 0 || (index == runStart && originalIndex == runStart - STRIDE)) {
        return 0;
      }
    }
    return runStart;
  }

  /** Whether {@code batch} starts or continues a run that {@link #findRepeatStart} recognizes. */
  static boolean isRepeat(long[] batches, RecordBatch batch, int nextSequence) {
    if (batch.isTransactional()) {
      return false;
    }
    int repeatStart = findRepeatStart(batches);
    int endIndex = repeatStart > 0 ? repeatStart : batches.length;
    int originalIndex = findInRun(batches, packSequences(batch), endIndex);
    return originalIndex >= 0
        && (batch.baseSequence() == nextSequence
            ? repeatStart > 0
            : originalIndex < endIndex - STRIDE);
  }

  /**
   * Returns {@code batches}, changed in place if the length stays, with {@code batch} at the end.
   * It keeps the last five, and back to one below {@code highWatermark}. A repeat removes none.
   */
  static long[] appendBatch(
      long[] batches, RecordBatch batch, boolean isRepeat, long highWatermark) {
    int start = 0;
    while (!isRepeat
        && batches.length - start >= MIN_BATCH_COUNT * STRIDE
        && (getOffset(batches, start + STRIDE) < highWatermark
            || batches.length - start >= MAX_BATCH_COUNT * STRIDE)) {
      start += STRIDE;
    }
    long[] result = batches;
    if (start == STRIDE) {
      System.arraycopy(batches, STRIDE, batches, 0, batches.length - STRIDE);
    } else {
      result = Arrays.copyOfRange(batches, start, batches.length + STRIDE);
    }
    int index = result.length - STRIDE;
    result[index] = packSequences(batch);
    result[index + OFFSET] = batch.baseOffset();
    result[index + TIMESTAMP] = batch.maxTimestamp();
    return result;
  }

  /** Returns {@code later}, after the batches of {@code earlier} that lead up to its first one. */
  static long[] joinBatches(long[] earlier, long[] later) {
    int length = findEndIndex(earlier, getOffset(later, 0));
    if (length == 0 || getEndSequence(earlier, length - STRIDE) != getBaseSequence(later, 0)) {
      return later;
    }
    long[] joined = Arrays.copyOf(earlier, length + later.length);
    System.arraycopy(later, 0, joined, length, later.length);
    return joined;
  }

  private static int findRunStart(long[] batches, int endIndex) {
    int index = Math.max(0, endIndex - STRIDE);
    while (index > 0
        && getEndSequence(batches, index - STRIDE) == getBaseSequence(batches, index)) {
      index -= STRIDE;
    }
    return index;
  }

  /** Returns the index of a batch in the run that ends at {@code endIndex}, or -1. */
  private static int findInRun(long[] batches, long sequences, int endIndex) {
    for (int index = findRunStart(batches, endIndex); index < endIndex; index += STRIDE) {
      if (batches[index] == sequences) {
        return index;
      }
    }
    return -1;
  }

  private static long packSequences(RecordBatch batch) {
    return packSequences(batch.baseSequence(), batch.lastSequence());
  }

  private static long packSequences(int baseSequence, int lastSequence) {
    return (long) baseSequence << Integer.SIZE | Integer.toUnsignedLong(lastSequence);
  }
}
