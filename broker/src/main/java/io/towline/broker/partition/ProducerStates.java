package io.towline.broker.partition;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.SequenceRun;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.StateSnapshot;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The idempotent producers of one partition, as its log implies them, within the limit of a pool.
 * {@link ProducerMemory} releases the bytes of an instance that is dropped. Not thread-safe.
 */
final class ProducerStates {
  /** In the order of their last writes. */
  private final Long2ObjectLinkedOpenHashMap<ProducerEntry> entries =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private final MemoryPool pool;
  private EvictedProducers evicted = EvictedProducers.NONE;
  private long sizeBytes;

  ProducerStates(MemoryPool pool) {
    this.pool = pool;
  }

  /** Rebuilds the state of {@code log} from its latest snapshot and the batches after that. */
  static ProducerStates recover(PartitionLog log, long wallClockMs, MemoryPool pool)
      throws IOException {
    StateSnapshot snapshot = log.getRecoveredState().orElse(new StateSnapshot(0, new byte[0]));
    ProducerStates states = ProducerSnapshots.decode(ByteBuffer.wrap(snapshot.bytes()), pool);
    long replayOffset = Math.max(log.getStartOffset(), snapshot.endOffset());
    log.forEachBatch(
        replayOffset,
        batch -> states.add(RecordBatch.wrap(batch), log.getHighWatermark(), wallClockMs));
    return states;
  }

  /**
   * Returns the state at {@code endOffset}, without the producers that have cached only later
   * batches.
   */
  ProducerStates copyBefore(long endOffset, MemoryPool targetPool) {
    var copy = new ProducerStates(targetPool);
    copy.evicted = evicted;
    forEachEntry((entry, producerId) -> {
      ProducerEntry earlier = entry.copyBefore(endOffset);
      if (earlier != null) {
        copy.putEntry(producerId, earlier);
      }
    });
    return copy;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  EvictedProducers getEvicted() {
    return evicted;
  }

  void addEvicted(EvictedProducers added) {
    evicted = evicted.merge(added);
  }

  void forEachEntry(ObjLongConsumer<ProducerEntry> action) {
    entries
        .long2ObjectEntrySet()
        .fastForEach(entry -> action.accept(entry.getValue(), entry.getLongKey()));
  }

  /** Adds the entry of a producer that has none. */
  void putEntry(long producerId, ProducerEntry entry) {
    entries.put(producerId, entry);
    reserveBytes(entry.estimateBytes());
  }

  /** Evicts the least recent producers until the others take at most {@code maxBytes}. */
  void evictDownTo(long maxBytes) {
    while (sizeBytes > maxBytes && entries.size() > 1) {
      long producerId = entries.firstLongKey();
      ProducerEntry entry = entries.removeFirst();
      addEvicted(
          new EvictedProducers(
              producerId, producerId, entry.getMaxTimestamp(), entry.getUpdateTimeMs()));
      sizeBytes -= entry.estimateBytes();
      pool.release(entry.estimateBytes());
    }
  }

  /**
   * Checks the epoch and the sequence of a client's batch.
   *
   * @return the earlier outcome if the batch is a retry, or null if it is to be appended
   * @throws ApiException if the batch is fenced, out of order, or may be an evicted producer's
   *     retry
   */
  @Nullable AppendResult validateBatch(RecordBatch batch) {
    if (batch.producerId() < 0) {
      return null;
    }
    ProducerEntry entry = entries.get(batch.producerId());
    if (entry == null) {
      evicted.requireNewBatch(batch);
      return null;
    }
    int expectedSequence;
    if (batch.producerEpoch() < entry.getEpoch()) {
      throw new ApiException(
          ErrorCode.INVALID_PRODUCER_EPOCH,
          "Producer %d has epoch %d, below its latest epoch %d"
              .formatted(batch.producerId(), batch.producerEpoch(), entry.getEpoch()));
    } else if (batch.producerEpoch() > entry.getEpoch()) {
      expectedSequence = 0;
    } else {
      expectedSequence = entry.getNextSequence();
      AppendResult duplicate = entry.findDuplicate(batch);
      if (duplicate != null) {
        return duplicate;
      }
    }
    if (batch.baseSequence() != expectedSequence) {
      throw new ApiException(
          ErrorCode.OUT_OF_ORDER_SEQUENCE_NUMBER,
          "Producer %d sent sequence %d, expected %d"
              .formatted(batch.producerId(), batch.baseSequence(), expectedSequence));
    }
    return null;
  }

  /** Whether {@code batch} continues the sequence of a producer that has no entry. */
  boolean lacksPredecessor(RecordBatch batch) {
    return batch.producerId() >= 0
        && batch.baseSequence() != 0
        && !entries.containsKey(batch.producerId());
  }

  /** Records a batch that has its offset. */
  void add(RecordBatch batch, long highWatermark, long wallClockMs) {
    if (batch.producerId() < 0 || batch.isControl()) {
      return;
    }
    ProducerEntry entry = entries.getAndMoveToLast(batch.producerId());
    int previousBytes = entry == null ? 0 : entry.estimateBytes();
    if (entry == null || entry.getEpoch() != batch.producerEpoch()) {
      entry = new ProducerEntry(batch.producerEpoch());
      entries.put(batch.producerId(), entry);
    }
    entry.add(batch, highWatermark, wallClockMs);
    reserveBytes(entry.estimateBytes() - previousBytes);
  }

  void truncate(long endOffset) {
    entries.values().removeIf(entry -> !entry.truncate(endOffset));
    recountBytes();
  }

  /** Forgets the producers whose last write was before {@code wallClockMs}. */
  void expireBefore(long wallClockMs) {
    if (entries.values().removeIf(entry -> entry.getUpdateTimeMs() < wallClockMs)) {
      entries.trim();
      recountBytes();
    }
  }

  Map<Long, SequenceRun> getSequenceRuns() {
    return entries.long2ObjectEntrySet().stream()
        .collect(
            Collectors.toMap(
                Long2ObjectMap.Entry::getLongKey, entry -> entry.getValue().getSequenceRun()));
  }

  List<DescribeProducersResponse.Producer> describe() {
    return entries.long2ObjectEntrySet().stream()
        .map(entry ->
            new DescribeProducersResponse.Producer(
                entry.getLongKey(),
                entry.getValue().getEpoch(),
                entry.getValue().getNextSequence() - 1,
                entry.getValue().getLastTimestamp(),
                /* coordinatorEpoch= */ -1,
                /* currentTxnStartOffset= */ -1))
        .toList();
  }

  private void recountBytes() {
    reserveBytes(
        entries.values().stream().mapToLong(ProducerEntry::estimateBytes).sum() - sizeBytes);
  }

  /** A follower and a recovery cannot refuse a batch, so a full pool causes an eviction instead. */
  private void reserveBytes(long addedBytes) {
    if (addedBytes != 0) {
      sizeBytes += addedBytes;
      pool.forceReserve(addedBytes);
      if (pool.getFreeBytes() < 0) {
        evictDownTo(sizeBytes - addedBytes);
      }
    }
  }
}
