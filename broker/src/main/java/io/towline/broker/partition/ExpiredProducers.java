package io.towline.broker.partition;

import io.towline.protocol.record.RecordBatch;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * The epoch and next sequence of a partition's expired producers, least recent first. A batch that
 * has them follows everything that its producer wrote. Not thread-safe.
 */
final class ExpiredProducers {
  /** Bounds the size of a snapshot. */
  private static final int MAX_COUNT = 50_000;

  /** A key, a value and a link, in a hash table that may be half empty. */
  private static final int ENTRY_BYTES = 48;

  /**
   * An id, a zero and a position: release 0.1.0 takes each second of three values for an offset.
   */
  private static final int VALUES_PER_ENTRY = 3;

  private final Long2LongLinkedOpenHashMap positions = new Long2LongLinkedOpenHashMap(0);

  long estimateBytes() {
    return (long) ENTRY_BYTES * positions.size();
  }

  void addProducer(long producerId, ProducerEntry entry) {
    positions.put(producerId, packPosition(entry.getEpoch(), entry.getNextSequence()));
    if (positions.size() > MAX_COUNT) {
      positions.removeFirstLong();
    }
  }

  void removeProducer(long producerId) {
    positions.remove(producerId);
  }

  boolean isNextBatch(RecordBatch batch) {
    return positions.containsKey(batch.producerId())
        && positions.get(batch.producerId())
            == packPosition(batch.producerEpoch(), batch.baseSequence());
  }

  void evictDownTo(long maxBytes) {
    while (!positions.isEmpty() && estimateBytes() > maxBytes) {
      positions.removeFirstLong();
    }
  }

  long[] encodeValues() {
    var values = new LongArrayList(VALUES_PER_ENTRY * positions.size());
    for (var entry : positions.long2LongEntrySet()) {
      values.add(entry.getLongKey());
      values.add(0);
      values.add(entry.getLongValue());
    }
    return values.toLongArray();
  }

  /** Adds what {@link #encodeValues} returned. */
  void addValues(long[] values) {
    for (int index = 0; index < values.length; index += VALUES_PER_ENTRY) {
      positions.put(values[index], values[index + VALUES_PER_ENTRY - 1]);
    }
  }

  private static long packPosition(short epoch, int sequence) {
    return (long) epoch << Integer.SIZE | Integer.toUnsignedLong(sequence);
  }
}
