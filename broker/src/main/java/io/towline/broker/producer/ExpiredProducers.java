package io.towline.broker.producer;

import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.record.RecordBatch;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.LongPredicate;

/**
 * The epoch and next sequence of a partition's expired producers, least recent first. A batch that
 * has them follows everything that its producer wrote. The producers that a stock leader has
 * described, and of which this replica has copied no batch, are kept likewise. Not thread-safe.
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

  /** Marks the position of a described producer, which can still retry. */
  private static final long DESCRIBED_FLAG = 1L << 62;

  private final Long2LongLinkedOpenHashMap positions = new Long2LongLinkedOpenHashMap(0);

  long estimateBytes() {
    return (long) ENTRY_BYTES * positions.size();
  }

  void addProducer(long producerId, ProducerEntry entry) {
    if (!supersedesEntry(producerId, entry)) {
      putPosition(producerId, packPosition(entry.getEpoch(), entry.getNextSequence()));
    }
  }

  /** Adds the position after batches that may or may not be stored, as a described one. */
  void addUnverified(long producerId, ProducerEntry entry) {
    putPosition(
        producerId, DESCRIBED_FLAG | packPosition(entry.getEpoch(), entry.getNextSequence()));
  }

  void addDescribed(DescribeProducersResponse.Producer producer) {
    int nextSequence = (producer.lastSequence() + 1) & Integer.MAX_VALUE;
    putPosition(
        producer.producerId(),
        DESCRIBED_FLAG | packPosition((short) producer.producerEpoch(), nextSequence));
  }

  void removeProducer(long producerId) {
    positions.remove(producerId);
  }

  void removeDescribed(LongPredicate idFilter) {
    positions
        .long2LongEntrySet()
        .removeIf(
            entry -> entry.getLongValue() >= DESCRIBED_FLAG && idFilter.test(entry.getLongKey()));
  }

  /** Adds the positions in {@code other} of the producers that have none here. */
  void addAbsent(ExpiredProducers other, LongPredicate idFilter) {
    for (var entry : other.positions.long2LongEntrySet()) {
      if (!positions.containsKey(entry.getLongKey()) && idFilter.test(entry.getLongKey())) {
        putPosition(entry.getLongKey(), entry.getLongValue());
      }
    }
  }

  boolean isNextBatch(RecordBatch batch) {
    return positions.containsKey(batch.producerId())
        && (positions.get(batch.producerId()) & ~DESCRIBED_FLAG)
            == packPosition(batch.producerEpoch(), batch.baseSequence());
  }

  /**
   * Whether {@code batch} precedes a described producer's position. That does not prove it stored:
   * stock also describes uncommitted batches, and accepts any first sequence.
   */
  boolean mayBeRetry(RecordBatch batch) {
    return precedesDescribed(batch.producerId(), batch.producerEpoch(), batch.baseSequence());
  }

  boolean isDescribed(long producerId) {
    return positions.get(producerId) >= DESCRIBED_FLAG;
  }

  /** Returns the epoch that a stock leader has described for the producer, or -1. */
  short getDescribedEpoch(long producerId) {
    return isDescribed(producerId) ? (short) (positions.get(producerId) >>> Integer.SIZE) : -1;
  }

  /** Whether a stock leader has described later batches of the producer than {@code entry} has. */
  boolean supersedesEntry(long producerId, ProducerEntry entry) {
    return isDescribed(producerId)
        && (getDescribedEpoch(producerId) > entry.getEpoch()
            || precedesDescribed(producerId, entry.getEpoch(), entry.getNextSequence()));
  }

  /**
   * Whether {@code entry} cannot decide about {@code batch}. That includes a batch beyond a
   * described position, whose predecessors a stock leader may have stored and deleted.
   */
  boolean supersedesEntry(RecordBatch batch, ProducerEntry entry) {
    long producerId = batch.producerId();
    return supersedesEntry(producerId, entry)
        || (isDescribed(producerId)
            && batch.baseSequence() > 0
            && !mayBeRetry(batch)
            && (batch.producerEpoch() != entry.getEpoch()
                || batch.baseSequence() != entry.getNextSequence()));
  }

  private boolean precedesDescribed(long producerId, short epoch, int sequence) {
    return isDescribed(producerId)
        && precedesPosition(epoch, sequence, positions.get(producerId) & ~DESCRIBED_FLAG);
  }

  static boolean precedesPosition(short epoch, int sequence, long position) {
    int nextSequence = (int) position;
    int distance = (nextSequence - sequence) & Integer.MAX_VALUE;
    return position == packPosition(epoch, nextSequence)
        && distance > 0
        && distance <= ProducerEntry.MAX_WRITTEN_COUNT;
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

  private void putPosition(long producerId, long position) {
    positions.put(producerId, position);
    if (positions.size() > MAX_COUNT) {
      positions.removeFirstLong();
    }
  }

  static long packPosition(short epoch, int sequence) {
    return (long) epoch << Integer.SIZE | Integer.toUnsignedLong(sequence);
  }
}
