package io.towline.broker.producer;

import io.towline.config.resource.MemoryPool;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.ConvertedStartState;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.StateSnapshot;
import io.towline.storage.stock.StockProducers;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/** Reads the state of a partition's producers and transactions from its files. */
public final class ProducerRecovery {
  /** A log without a saved high watermark would otherwise keep all of its markers in memory. */
  private static final int MAX_ENDING_COUNT = 100;

  private ProducerRecovery() {}

  /** Rebuilds the state of {@code log} from its latest snapshot and the batches after that. */
  public static ProducerStates recoverStates(PartitionLog log, long wallClockMs, MemoryPool pool)
      throws IOException {
    ProducerStates states = readSavedStates(log, wallClockMs, pool);
    long replayOffset = Math.max(log.getStartOffset(), getSavedOffset(log));
    if (isInLostSegment(log, replayOffset)) {
      // The restored markers have other offsets than the originals, on either side of this one.
      states.setTransactions(readTransactions(log, replayOffset));
    }
    log.forEachBatch(
        replayOffset,
        batch -> {
          states.add(RecordBatch.wrap(batch), log.getHighWatermark(), wallClockMs);
          states.getTransactions().trimEnding(log.getHighWatermark(), MAX_ENDING_COUNT);
        });
    restoreChecksums(log, states);
    ProducerChecksums.restoreSavedChecksums(states, log);
    return states;
  }

  /** A snapshot from before a deletion lacks the checksums that the start state has received. */
  private static void restoreChecksums(PartitionLog log, ProducerStates states) throws IOException {
    long startOffset = log.getStartOffset();
    if (ProducerChecksums.listMissingOffsets(states, 0, startOffset).length == 0) {
      return;
    }
    Optional<StateSnapshot> saved = log.getStartState().loadFile();
    if (saved.isPresent()) {
      var deleted = new ProducerStates(ProducerSnapshots.createStartStatePool());
      ProducerSnapshots.decode(ByteBuffer.wrap(saved.get().bytes()), startOffset, deleted);
      ProducerChecksums.adoptChecksums(states, deleted);
    }
  }

  /**
   * Returns the state at {@code offset} that the {@code producers} of a remote segment's snapshot
   * describe.
   */
  public static ProducerStates convertSnapshot(
      List<StockProducers.Producer> producers, long offset, long wallClockMs, MemoryPool pool) {
    var states = new ProducerStates(pool);
    states
        .getTransactions()
        .addOpen(
            StockProducers.listOpenTransactions(producers).stream()
                .map(open ->
                    new PartitionTransactions.Open(
                        open.producerId(), open.epoch(), open.firstOffset()))
                .toList());
    states.recountTransactionBytes();
    addProducers(producers, offset, wallClockMs, states);
    // A snapshot has only the last batch of each producer.
    states.setMissing(new MissingBatches(offset, wallClockMs));
    return states;
  }

  private static void addProducers(
      List<StockProducers.Producer> producers,
      long endOffset,
      long wallClockMs,
      ProducerStates states) {
    producers.stream()
        .sorted(Comparator.comparingLong(StockProducers.Producer::timestamp))
        .forEachOrdered(producer ->
            states.putEntry(
                producer.id(), ProducerEntry.convert(producer, endOffset, wallClockMs)));
  }

  static long getSavedOffset(PartitionLog log) {
    return log.getRecoveredState().map(StateSnapshot::endOffset).orElse(0L);
  }

  /** Returns the state of {@code log} at {@link #getSavedOffset}. */
  public static ProducerStates readSavedStates(PartitionLog log, long wallClockMs, MemoryPool pool)
      throws IOException {
    Optional<StateSnapshot> saved = log.getRecoveredState();
    StateSnapshot snapshot =
        saved.isPresent()
            ? saved.get()
            : ConvertedStartState.loadFile(log).orElse(new StateSnapshot(0, new byte[0]));
    Optional<StockProducers> stock = StockProducers.decode(snapshot.bytes());
    var states = new ProducerStates(pool);
    if (stock.isPresent()) {
      convertStates(log, stock.get(), snapshot.endOffset(), wallClockMs, states);
      log.getRecoveryFiles().markStateOutdated();
    }
    if (stock.isPresent()
        || ProducerSnapshots.decode(
            ByteBuffer.wrap(snapshot.bytes()), snapshot.endOffset(), states)) {
      removeTransactionsWithoutBatches(log, snapshot.endOffset(), states.getTransactions());
    } else {
      states.setTransactions(readTransactions(log, snapshot.endOffset()));
      if (saved.isPresent()) {
        log.getRecoveryFiles().markStateOutdated();
      }
    }
    return states;
  }

  /**
   * Reads all of {@code log} below {@code endOffset}, and returns its transactions at that offset.
   */
  static PartitionTransactions readTransactions(PartitionLog log, long endOffset)
      throws IOException {
    var transactions = new PartitionTransactions();
    var batches = new BatchCursor(log, log.getStartOffset(), endOffset);
    for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      if (batch.isTransactional()) {
        transactions.add(batch, log.getHighWatermark());
        transactions.trimEnding(log.getHighWatermark(), MAX_ENDING_COUNT);
      }
    }
    return transactions;
  }

  /**
   * Fills {@code states} from stock's files at {@code endOffset}. The batches above the high
   * watermark come from the log, so that their truncation leaves an exact state.
   */
  private static void convertStates(
      PartitionLog log,
      StockProducers stock,
      long endOffset,
      long wallClockMs,
      ProducerStates states)
      throws IOException {
    long committedOffset = Math.min(log.getHighWatermark(), endOffset);
    // This keeps the producers with an open transaction from being evicted.
    states.setTransactions(PartitionTransactions.convert(stock, endOffset));
    addProducers(stock.listProducers(), committedOffset, wallClockMs, states);
    states.markIncompleteBelow(committedOffset);
    // After a rollback or a crash, stock has rebuilt its state from the batches that remain.
    states.setMissing(new MissingBatches(log.getStartOffset(), wallClockMs));
    long minTruncationOffset = committedOffset;
    var batches = new BatchCursor(log, committedOffset, endOffset);
    for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      states.add(batch, committedOffset, wallClockMs);
      if (batch.isControl()) {
        minTruncationOffset = batch.endOffset();
      }
    }
    // Stock's transactions already include those batches.
    states.setTransactions(PartitionTransactions.convert(stock, minTruncationOffset));
  }

  /**
   * Compaction or retention may have removed a whole transaction since the snapshot, so that the
   * replay finds no marker for it. A marker outlasts the batches of its transaction.
   */
  private static void removeTransactionsWithoutBatches(
      PartitionLog log, long endOffset, PartitionTransactions transactions) throws IOException {
    var firstOffsets = new LinkedHashMap<Long, Long>();
    transactions
        .listOpen()
        .forEach(open -> firstOffsets.put(open.producerId(), open.firstOffset()));
    if (firstOffsets.isEmpty()) {
      return;
    }
    var batches = new BatchCursor(log, firstOffsets.values().iterator().next(), endOffset);
    for (ByteBuffer bytes = batches.next();
        bytes != null && !firstOffsets.isEmpty();
        bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      if (batch.baseOffset() >= firstOffsets.getOrDefault(batch.producerId(), Long.MAX_VALUE)) {
        firstOffsets.remove(batch.producerId());
      }
    }
    if (!firstOffsets.isEmpty() && hasAllRecords(log, endOffset)) {
      // The replay finds every marker, and the other replicas keep a deleted transaction open.
      firstOffsets.values().removeIf(offset -> offset < log.getStartOffset());
    }
    firstOffsets.keySet().forEach(transactions::removeOpen);
  }

  private static boolean isInLostSegment(PartitionLog log, long offset) throws IOException {
    ByteBuffer bytes = new BatchCursor(log, offset, log.getEndOffset()).next();
    return bytes != null && FillerBatches.replacesLostRecords(RecordBatch.wrap(bytes));
  }

  private static boolean hasAllRecords(PartitionLog log, long startOffset) throws IOException {
    long offset = startOffset;
    var batches = new BatchCursor(log, offset, log.getEndOffset());
    for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
      RecordBatch batch = RecordBatch.wrap(bytes);
      if (FillerBatches.hasGap(offset, batch)) {
        return false;
      }
      offset = batch.endOffset();
    }
    return true;
  }
}
