package io.towline.broker.producer;

import static io.towline.broker.producer.CachedBatches.STRIDE;

import io.towline.protocol.EmptyArrays;
import io.towline.protocol.record.RecordBatch;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Functions over the array in which a {@link ProducerEntry} keeps the checksums of its deleted or
 * compacted {@link CachedBatches}, as pairs of a base offset and a checksum. None changes an array,
 * so copies of an entry can share it.
 */
final class CachedChecksums {
  private CachedChecksums() {}

  /** Returns null unless the batch at {@code offset} is cached with a checksum. */
  static @Nullable BatchSummary findSummary(long[] checksums, long[] batches, long offset) {
    int index = CachedBatches.findBatchAt(batches, offset);
    int pairIndex = findPair(checksums, offset);
    if (index < 0 || pairIndex < 0) {
      return null;
    }
    int sequenceCount =
        CachedBatches.getEndSequence(batches, index)
            - CachedBatches.getBaseSequence(batches, index);
    return new BatchSummary(
        sequenceCount & Integer.MAX_VALUE,
        CachedBatches.getTimestamp(batches, index),
        checksums[pairIndex + 1]);
  }

  /** Adds the batches without a checksum from {@code startOffset} until {@code endOffset}. */
  static void collectMissingOffsets(
      long[] checksums, long[] batches, long startOffset, long endOffset, LongList offsets) {
    for (int index = 0; index < batches.length; index += STRIDE) {
      long offset = CachedBatches.getOffset(batches, index);
      if (offset >= startOffset && offset < endOffset && findPair(checksums, offset) < 0) {
        offsets.add(offset);
      }
    }
  }

  /** Returns {@code checksums} unchanged if {@code stored} has one, or is no longer cached. */
  static long[] addChecksum(long[] checksums, long[] batches, RecordBatch stored, long checksum) {
    int index = CachedBatches.findBatchAt(batches, stored.baseOffset());
    if (index < 0
        || !CachedBatches.hasSequences(batches, index, stored)
        || CachedBatches.getTimestamp(batches, index) != stored.maxTimestamp()
        || findPair(checksums, stored.baseOffset()) >= 0) {
      return checksums;
    }
    long[] result = Arrays.copyOf(checksums, checksums.length + 2);
    result[checksums.length] = stored.baseOffset();
    result[checksums.length + 1] = checksum;
    return result;
  }

  /** Returns the pairs of {@code preferred}, and those of {@code other} for further offsets. */
  static long[] joinChecksums(long[] preferred, long[] other) {
    var joined = new LongArrayList(preferred);
    for (int pairIndex = 0; pairIndex < other.length; pairIndex += 2) {
      if (findPair(preferred, other[pairIndex]) < 0) {
        joined.addElements(joined.size(), other, pairIndex, 2);
      }
    }
    return joined.toLongArray();
  }

  /** Returns the pairs whose batches are in {@code batches}. */
  static long[] retainCached(long[] checksums, long[] batches) {
    if (checksums.length == 0) {
      return checksums;
    }
    var kept = new LongArrayList(checksums.length);
    for (int pairIndex = 0; pairIndex < checksums.length; pairIndex += 2) {
      if (CachedBatches.findBatchAt(batches, checksums[pairIndex]) >= 0) {
        kept.addElements(kept.size(), checksums, pairIndex, 2);
      }
    }
    return kept.isEmpty() ? EmptyArrays.LONGS : kept.toLongArray();
  }

  private static int findPair(long[] checksums, long offset) {
    for (int pairIndex = 0; pairIndex < checksums.length; pairIndex += 2) {
      if (checksums[pairIndex] == offset) {
        return pairIndex;
      }
    }
    return -1;
  }
}
