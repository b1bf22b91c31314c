package io.towline.broker.producer;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.data.DescribeProducersResponse;
import io.towline.protocol.message.transaction.WriteTxnMarkersRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.SequenceRun;
import io.towline.storage.log.PartitionLog;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The producers and transactions of one partition, as its log implies them, within the limit of a
 * pool. {@code ProducerMemory} releases the bytes of an instance that is dropped. Not thread-safe.
 */
public final class ProducerStates {
  /** The positions of evicted producers take at most a quarter of the memory. */
  private static final int POSITION_MEMORY_DIVISOR = 4;

  /** In the order of their last writes. */
  private final Long2ObjectLinkedOpenHashMap<ProducerEntry> entries =
      new Long2ObjectLinkedOpenHashMap<>(0);

  private final MemoryPool pool;
  private final ExpiredProducers expired = new ExpiredProducers();
  private EvictedProducers evicted = EvictedProducers.NONE;
  private MissingBatches missing = MissingBatches.NONE;
  private final EvictedPositions evictedPositions = new EvictedPositions();
  private PartitionTransactions transactions = new PartitionTransactions();

  /** The largest marker offset among the entries that were evicted or have expired. */
  private long droppedMarkerOffset = -1;

  /** Null if the entries count every sequence in the log. */
  private @Nullable SequenceScan sequenceScan;

  private long sizeBytes;
  private long transactionBytes;

  public ProducerStates(MemoryPool pool) {
    this.pool = pool;
  }

  /**
   * Returns the state at {@code endOffset}, without the producers that have cached only later
   * batches and markers.
   */
  public ProducerStates copyBefore(long endOffset, MemoryPool targetPool) {
    var copy = new ProducerStates(targetPool);
    copy.evicted = evicted;
    copy.missing = missing.limitTo(endOffset);
    copy.addEvictedPositions(encodeEvictedPositions());
    copy.transactions.addOpen(transactions.listOpenAt(endOffset));
    copy.recountTransactionBytes();
    forEachEntry((entry, producerId) -> {
      ProducerEntry earlier = entry.copyBefore(endOffset);
      if (earlier != null) {
        copy.putEntry(producerId, earlier);
      }
    });
    copy.addExpired(encodeExpired());
    return copy;
  }

  /**
   * Returns the positions of all entries as described ones, for {@link #addExpired}: a leader may
   * have stored and deleted these batches, other ones or later ones.
   */
  public long[] encodeUnverified() {
    var positions = new ExpiredProducers();
    forEachEntry((entry, producerId) -> {
      if (!expired.supersedesEntry(producerId, entry)) {
        positions.addUnverified(producerId, entry);
      }
    });
    return positions.encodeValues();
  }

  public MissingBatches getMissing() {
    return missing;
  }

  public void setMissing(MissingBatches missing) {
    this.missing = missing;
  }

  /**
   * Adds what {@code other} knows, and takes over its entries. It must be another replica's state
   * at an offset of this log, no lower than the end of the missing batches.
   */
  public void mergeFrom(ProducerStates other, long logStartOffset) {
    transactions.addDeleted(
        other.transactions.listOpen().stream()
            .filter(open -> open.firstOffset() < logStartOffset && !hasMarkerAfter(open))
            .toList());
    if (other.missing.endOffset() < missing.endOffset()) {
      // Its batches replace this replica's approximation of them.
      expired.removeDescribed(id -> other.entries.containsKey(id) || !entries.containsKey(id));
      missing = other.missing;
    }
    expired.addAbsent(
        other.expired,
        id -> {
          ProducerEntry own = entries.get(id);
          return own == null
              || (other.expired.isDescribed(id) && !own.hasBatchFrom(logStartOffset));
        });
    for (long id : List.copyOf(other.entries.keySet()).reversed()) {
      ProducerEntry own = entries.get(id);
      if (own == null) {
        entries.putAndMoveToFirst(id, other.entries.get(id));
      } else {
        entries.put(id, own.merge(other.entries.get(id)));
      }
    }
    // After an eviction of its own, this replica may have forgotten a later position.
    if (evicted.equals(EvictedProducers.NONE)) {
      evictedPositions.addValues(other.encodeEvictedPositions());
    }
    addEvicted(other.evicted);
    recountTransactionBytes();
    recountBytes();
  }

  private boolean hasMarkerAfter(PartitionTransactions.Open open) {
    ProducerEntry entry = entries.get(open.producerId());
    return (entry == null ? droppedMarkerOffset : entry.getMarkerOffset()) > open.firstOffset();
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  public PartitionTransactions getTransactions() {
    return transactions;
  }

  public void setTransactions(PartitionTransactions newTransactions) {
    transactions = newTransactions;
    recountTransactionBytes();
  }

  /** Returns the bytes that no eviction frees, which {@link #getSizeBytes} excludes. */
  public long recountTransactionBytes() {
    long addedBytes = transactions.estimateBytes() - transactionBytes;
    if (addedBytes != 0) {
      transactionBytes += addedBytes;
      pool.forceReserve(addedBytes);
    }
    return transactionBytes;
  }

  public @Nullable ProducerEntry findEntry(long producerId) {
    return entries.get(producerId);
  }

  @Nullable SequenceScan getSequenceScan() {
    return sequenceScan;
  }

  /** Records that the entries lack sequences that the log has below {@code endOffset}. */
  void markIncompleteBelow(long endOffset) {
    sequenceScan = new SequenceScan(endOffset);
  }

  /**
   * Throws a retriable {@link ApiException} until {@code sequenceScan} can tell whether {@code
   * batch} is a retry.
   */
  public void requireKnownSequences(RecordBatch batch, PartitionLog log, Executor diskExecutor) {
    if (sequenceScan == null) {
      return;
    }
    ProducerEntry entry = entries.get(batch.producerId());
    if (sequenceScan.getEndOffset() <= log.getStartOffset()) {
      sequenceScan = null;
    } else if (entry != null && entry.isOlderThanKnown(batch)) {
      sequenceScan.completeEntries(this, log, diskExecutor);
      sequenceScan = null;
    }
  }

  EvictedProducers getEvicted() {
    return evicted;
  }

  void addEvicted(EvictedProducers added) {
    evicted = evicted.merge(added);
  }

  boolean precedesEvictedPosition(RecordBatch batch) {
    return evicted.mayInclude(batch.producerId()) && evictedPositions.mayBeRetry(batch);
  }

  boolean isAtEvictedPosition(RecordBatch batch) {
    return evictedPositions.isNextBatch(batch);
  }

  long[] encodeEvictedPositions() {
    return evictedPositions.encodeValues();
  }

  void addEvictedPositions(long[] values) {
    long previousBytes = evictedPositions.estimateBytes();
    evictedPositions.addValues(values);
    evictedPositions.evictDownTo(pool.getLimitBytes() / POSITION_MEMORY_DIVISOR);
    reserveBytes(evictedPositions.estimateBytes() - previousBytes);
  }

  /** Returns the part of {@link #getSizeBytes} that the expired producers take. */
  public long getExpiredBytes() {
    return expired.estimateBytes();
  }

  long[] encodeExpired() {
    return expired.encodeValues();
  }

  public void addExpired(long[] values) {
    long previousBytes = getExpiredBytes();
    expired.addValues(values);
    reserveBytes(getExpiredBytes() - previousBytes);
  }

  /** Keeps at most {@code maxBytes} of the latest expired producers, and returns their size. */
  public long evictExpiredDownTo(long maxBytes) {
    long previousBytes = getExpiredBytes();
    expired.evictDownTo(maxBytes);
    releaseBytes(previousBytes - getExpiredBytes());
    return getExpiredBytes();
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

  /**
   * Evicts expired producers, and then the least recent ones without an open transaction, until the
   * others take at most {@code maxBytes}. Returns their size.
   */
  public long evictDownTo(long maxBytes) {
    evictExpiredDownTo(getExpiredBytes() - (sizeBytes - maxBytes));
    if (sizeBytes > maxBytes) {
      evictPositionsDownTo(maxBytes / POSITION_MEMORY_DIVISOR);
    }
    var iterator = entries.long2ObjectEntrySet().iterator();
    for (int count = entries.size(); count > 1 && sizeBytes > maxBytes; count--) {
      var candidate = iterator.next();
      long producerId = candidate.getLongKey();
      ProducerEntry entry = candidate.getValue();
      if (!prepareRemoval(producerId, entry)) {
        continue;
      }
      iterator.remove();
      addEvicted(
          new EvictedProducers(
              producerId, producerId, entry.getMaxTimestamp(), entry.getUpdateTimeMs()));
      long previousBytes = entry.estimateBytes() + evictedPositions.estimateBytes();
      evictedPositions.addProducer(producerId, entry);
      evictedPositions.evictDownTo(maxBytes / POSITION_MEMORY_DIVISOR);
      releaseBytes(previousBytes - evictedPositions.estimateBytes());
    }
    // Removal through an iterator never shrinks the table. The slack avoids a rehash per check.
    entries.trim(entries.size() + entries.size() / 4);
    return sizeBytes;
  }

  ExpiredProducers getExpired() {
    return expired;
  }

  /** Keeps the {@code checksum} of {@code stored} for as long as that batch is cached. */
  public void addChecksum(RecordBatch stored, long checksum) {
    ProducerEntry entry = entries.get(stored.producerId());
    if (entry != null) {
      int previousBytes = entry.estimateBytes();
      entry.addChecksum(stored, checksum);
      reserveBytes(entry.estimateBytes() - previousBytes);
    }
  }

  /**
   * Returns whether the producer has an open transaction in {@code epoch}, or throws if that is
   * fenced.
   */
  public boolean hasOpenTransaction(long producerId, short epoch) {
    requireCurrentEpoch(entries.get(producerId), producerId, epoch);
    PartitionTransactions.Open open = transactions.findOpen(producerId);
    return open != null && open.epoch() == epoch;
  }

  /** Whether a marker from {@code offset} on may have ended the transaction of {@code batch}. */
  public boolean mayHaveEndedSince(RecordBatch batch, long offset) {
    return mayHaveEndedSince(batch.producerId(), batch.producerEpoch(), offset);
  }

  public boolean mayHaveEndedSince(long producerId, short epoch, long offset) {
    ProducerEntry entry = entries.get(producerId);
    return entry == null
        ? droppedMarkerOffset >= offset
        : entry.getEpoch() >= epoch && entry.getTransactionEndOffset() >= offset;
  }

  /** Throws {@link ApiException} if a later producer or coordinator has fenced {@code marker}. */
  public void validateMarker(WriteTxnMarkersRequest.Marker marker) {
    ProducerEntry entry = entries.get(marker.producerId());
    PartitionTransactions.Open open = transactions.findOpen(marker.producerId());
    // An entry can have the epoch of a truncated batch, which must not keep a transaction open.
    if (open == null) {
      requireCurrentEpoch(entry, marker.producerId(), marker.producerEpoch());
    } else if (marker.producerEpoch() < open.epoch()
        || (marker.producerEpoch() == open.epoch() && marker.endsEarlierEpoch())) {
      throw new ApiException(
          ErrorCode.INVALID_PRODUCER_EPOCH,
          "The marker with producerEpoch=%d precedes the open transaction of producer %d in epoch %d"
              .formatted(marker.producerEpoch(), marker.producerId(), open.epoch()));
    }
    if (entry != null && marker.coordinatorEpoch() < entry.getCoordinatorEpoch()) {
      throw new ApiException(
          ErrorCode.TRANSACTION_COORDINATOR_FENCED,
          "The marker has coordinatorEpoch=%d, below the latest epoch %d"
              .formatted(marker.coordinatorEpoch(), entry.getCoordinatorEpoch()));
    }
  }

  /** Whether {@code batch} continues a sequence of which this partition has no trace. */
  public boolean lacksPredecessor(RecordBatch batch) {
    ProducerEntry entry = entries.get(batch.producerId());
    return batch.producerId() >= 0
        && batch.baseSequence() > 0
        && (entry == null || expired.supersedesEntry(batch, entry))
        && !expired.isNextBatch(batch);
  }

  /** Records a batch that has its offset. */
  public void add(RecordBatch batch, long highWatermark, long wallClockMs) {
    if (batch.producerId() < 0) {
      return;
    }
    TransactionMarker marker = TransactionMarker.parse(batch);
    if (batch.isControl() && marker == null) {
      return;
    }
    if (batch.isTransactional()) {
      transactions.add(batch, highWatermark);
      recountTransactionBytes();
    }
    ProducerEntry entry = entries.getAndMoveToLast(batch.producerId());
    long previousBytes = getExpiredBytes() + (entry == null ? 0 : entry.estimateBytes());
    if (marker == null || !expired.isDescribed(batch.producerId())) {
      expired.removeProducer(batch.producerId());
    }
    if (entry == null || entry.getEpoch() != batch.producerEpoch()) {
      entry =
          entry == null
              ? new ProducerEntry(batch.producerEpoch())
              : entry.startEpoch(batch.producerEpoch());
      entries.put(batch.producerId(), entry);
    }
    if (marker == null) {
      entry.add(batch, highWatermark, wallClockMs);
    } else {
      entry.setMarker(marker.coordinatorEpoch(), batch.baseOffset(), wallClockMs);
    }
    reserveBytes(getExpiredBytes() + entry.estimateBytes() - previousBytes);
  }

  public void truncate(long endOffset) {
    transactions.truncate(endOffset);
    missing = missing.limitTo(endOffset);
    droppedMarkerOffset = Math.min(droppedMarkerOffset, endOffset - 1);
    entries.values().removeIf(entry -> !entry.truncate(endOffset));
    recountBytes();
  }

  /**
   * Keeps only the next sequence of the producers without an open transaction whose last write was
   * before {@code wallClockMs}.
   */
  public void expireBefore(long wallClockMs) {
    if (missing.wallClockMs() < wallClockMs) {
      // The entries of those batches would have expired too.
      missing = MissingBatches.NONE;
    }
    if (evicted.updateTimeMs() < wallClockMs) {
      evictPositionsDownTo(0);
    }
    int previousCount = entries.size();
    for (var iterator = entries.long2ObjectEntrySet().iterator(); iterator.hasNext(); ) {
      var entry = iterator.next();
      if (entry.getValue().getUpdateTimeMs() < wallClockMs
          && prepareRemoval(entry.getLongKey(), entry.getValue())) {
        expired.addProducer(entry.getLongKey(), entry.getValue());
        iterator.remove();
      }
    }
    if (entries.size() < previousCount) {
      entries.trim();
      recountBytes();
    }
  }

  public Map<Long, SequenceRun> getSequenceRuns() {
    return entries.long2ObjectEntrySet().stream()
        .collect(
            Collectors.toMap(
                Long2ObjectMap.Entry::getLongKey, entry -> entry.getValue().getSequenceRun()));
  }

  public List<DescribeProducersResponse.Producer> describe() {
    var producers = new ArrayList<DescribeProducersResponse.Producer>();
    forEachEntry((entry, producerId) -> {
      PartitionTransactions.Open open = transactions.findOpen(producerId);
      producers.add(
          new DescribeProducersResponse.Producer(
              producerId,
              entry.getEpoch(),
              entry.getNextSequence() - 1,
              entry.getLastTimestamp(),
              entry.getCoordinatorEpoch(),
              open == null ? -1 : open.firstOffset()));
    });
    for (PartitionTransactions.Open open : transactions.listOpen()) {
      // An unclean election can reopen the transaction of a producer that has no entry.
      if (!entries.containsKey(open.producerId())) {
        producers.add(
            new DescribeProducersResponse.Producer(
                open.producerId(), open.epoch(), -1, -1, -1, open.firstOffset()));
      }
    }
    return producers;
  }

  private static void requireCurrentEpoch(
      @Nullable ProducerEntry entry, long producerId, short epoch) {
    if (entry != null && epoch < entry.getEpoch()) {
      throw new ApiException(
          ErrorCode.INVALID_PRODUCER_EPOCH,
          describeStaleEpoch(producerId, epoch, entry.getEpoch()));
    }
  }

  static String describeStaleEpoch(long producerId, short epoch, int latestEpoch) {
    return "Producer %d has epoch %d, below its latest epoch %d"
        .formatted(producerId, epoch, latestEpoch);
  }

  /** Returns false if the producer has an open transaction, so that its entry must stay. */
  private boolean prepareRemoval(long producerId, ProducerEntry entry) {
    if (transactions.findOpen(producerId) != null) {
      return false;
    }
    droppedMarkerOffset = Math.max(droppedMarkerOffset, entry.getMarkerOffset());
    return true;
  }

  void recountBytes() {
    reserveBytes(
        entries.values().stream().mapToLong(ProducerEntry::estimateBytes).sum()
            + getExpiredBytes()
            + evictedPositions.estimateBytes()
            - sizeBytes);
  }

  private void evictPositionsDownTo(long maxBytes) {
    long previousBytes = evictedPositions.estimateBytes();
    evictedPositions.evictDownTo(maxBytes);
    releaseBytes(previousBytes - evictedPositions.estimateBytes());
  }

  private void releaseBytes(long removedBytes) {
    if (removedBytes != 0) {
      sizeBytes -= removedBytes;
      pool.release(removedBytes);
    }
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
