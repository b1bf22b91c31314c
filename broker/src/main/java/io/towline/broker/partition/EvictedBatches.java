package io.towline.broker.partition;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Bloom filters of the last batch of each evicted producer, oldest first. They recognize a retry
 * whose timestamps are renewed. Less memory makes them match more batches, and never fewer. Not
 * thread-safe.
 */
final class EvictedBatches {
  /** With these, a full filter matches one in 20,000 other batches. */
  private static final int BITS_PER_BATCH = 24;

  private static final int HASH_COUNT = 8;

  /** The filters take at most this fraction of a partition's producer state. */
  private static final int MEMORY_DIVISOR = 4;

  /** A filter gets at most this fraction of that, so that the others can expire separately. */
  private static final int FILTER_DIVISOR = 4;

  private static final int FILTER_OVERHEAD_BYTES = 48;

  /** The batch count and the word count precede the words. */
  private static final int HEADER_VALUE_COUNT = 2;

  /** Receives a filter's encoding. */
  interface RowConsumer {
    void acceptRow(long updateTimeMs, long[] values);
  }

  private static final class Filter {
    /** Its length is a power of two. */
    final long[] words;

    long batchCount;

    /** The latest write of any of its producers, by the broker's wall clock. */
    long updateTimeMs = Long.MIN_VALUE;

    Filter(long[] words) {
      this.words = words;
    }

    long estimateBytes() {
      return FILTER_OVERHEAD_BYTES + (long) words.length * Long.BYTES;
    }

    boolean isFull() {
      return batchCount * BITS_PER_BATCH >= (long) words.length * Long.SIZE;
    }

    void addKey(long key) {
      for (int index = 0; index < HASH_COUNT; index++) {
        long hash = HashCommon.murmurHash3(key + index);
        words[getWordIndex(hash)] |= 1L << hash;
      }
      batchCount++;
    }

    boolean mayContainKey(long key) {
      for (int index = 0; index < HASH_COUNT; index++) {
        long hash = HashCommon.murmurHash3(key + index);
        if ((words[getWordIndex(hash)] & 1L << hash) == 0) {
          return false;
        }
      }
      return true;
    }

    /** {@code other} must have at least as many words. */
    void addFilter(Filter other) {
      for (int index = 0; index < other.words.length; index++) {
        words[index & (words.length - 1)] |= other.words[index];
      }
      batchCount += other.batchCount;
      updateTimeMs = Math.max(updateTimeMs, other.updateTimeMs);
    }

    private int getWordIndex(long hash) {
      return (int) (hash >>> Integer.SIZE) & (words.length - 1);
    }
  }

  private final List<Filter> filters = new ArrayList<>(0);
  private long sizeBytes;

  long getSizeBytes() {
    return sizeBytes;
  }

  /**
   * Adds the last batch of {@code entry}, whose partition's state may take {@code maxStateBytes}.
   */
  void addLastBatch(long producerId, ProducerEntry entry, long maxStateBytes) {
    if (filters.isEmpty() || filters.getLast().isFull()) {
      long wordCount = maxStateBytes / MEMORY_DIVISOR / FILTER_DIVISOR / Long.BYTES;
      var added = new Filter(new long[Integer.highestOneBit(Math.clamp(wordCount, 1, 1 << 24))]);
      shrinkFilters(maxStateBytes - MEMORY_DIVISOR * added.estimateBytes());
      filters.add(added);
      recountBytes();
    }
    Filter filter = filters.getLast();
    filter.addKey(computeKey(producerId, entry.getEpoch(), entry.getLastBaseSequence()));
    filter.updateTimeMs = Math.max(filter.updateTimeMs, entry.getUpdateTimeMs());
  }

  boolean mayContainBatch(long producerId, short epoch, int baseSequence) {
    long key = computeKey(producerId, epoch, baseSequence);
    return filters.stream().anyMatch(filter -> filter.mayContainKey(key));
  }

  /** Merges filters, and then halves the last, until they fit {@code maxStateBytes}. */
  void shrinkFilters(long maxStateBytes) {
    while (recountBytes() > maxStateBytes / MEMORY_DIVISOR
        && (filters.size() > 1 || (filters.size() == 1 && filters.getFirst().words.length > 1))) {
      int index = findLeastUsedPair();
      List<Filter> sources = filters.subList(index, Math.min(index + 2, filters.size()));
      int wordCount = Math.min(sources.getFirst().words.length, sources.getLast().words.length);
      var merged = new Filter(new long[sources.size() == 1 ? wordCount / 2 : wordCount]);
      sources.forEach(merged::addFilter);
      sources.clear();
      filters.add(index, merged);
    }
  }

  /** Returns the first index of the two adjacent filters with the fewest batches, or 0. */
  private int findLeastUsedPair() {
    return IntStream.range(0, filters.size() - 1)
        .boxed()
        .min(
            Comparator.comparingLong(
                index -> filters.get(index).batchCount + filters.get(index + 1).batchCount))
        .orElse(0);
  }

  void expireBefore(long wallClockMs) {
    filters.removeIf(filter -> filter.updateTimeMs < wallClockMs);
    recountBytes();
  }

  void encodeRows(RowConsumer consumer) {
    for (Filter filter : filters) {
      var values = new long[HEADER_VALUE_COUNT + filter.words.length];
      values[0] = filter.batchCount;
      values[1] = filter.words.length;
      System.arraycopy(filter.words, 0, values, HEADER_VALUE_COUNT, filter.words.length);
      consumer.acceptRow(filter.updateTimeMs, values);
    }
  }

  /** Adds a row of {@link #encodeRows}, which may have been padded. */
  void addRow(long updateTimeMs, long[] values) {
    var filter =
        new Filter(
            Arrays.copyOfRange(values, HEADER_VALUE_COUNT, HEADER_VALUE_COUNT + (int) values[1]));
    filter.batchCount = values[0];
    filter.updateTimeMs = updateTimeMs;
    filters.add(filter);
    recountBytes();
  }

  private long recountBytes() {
    sizeBytes = filters.stream().mapToLong(Filter::estimateBytes).sum();
    return sizeBytes;
  }

  private static long computeKey(long producerId, short epoch, int baseSequence) {
    return HashCommon.murmurHash3(
        HashCommon.murmurHash3(producerId + 1)
            + ((long) epoch << Integer.SIZE | Integer.toUnsignedLong(baseSequence)));
  }
}
