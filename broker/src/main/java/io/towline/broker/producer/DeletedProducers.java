package io.towline.broker.producer;

import io.towline.config.Config;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.config.resource.ResourceBudget;
import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;
import io.towline.storage.StorageSettings;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.ConvertedStartState;
import java.util.function.Supplier;

/**
 * Replays the deleted batches in a stock broker's segments, so that their retries are recognized.
 */
public final class DeletedProducers implements ConvertedStartState.Builder {
  /** The state, its copy at the start offset, and the encoding of that copy. */
  private static final int COPY_COUNT = 3;

  private final long maxStateBytes;
  private final ProducerStates states;
  private final long wallClockMs;
  private long nextOffset;

  public DeletedProducers(long wallClockMs) {
    this(wallClockMs, Long.MAX_VALUE);
  }

  private DeletedProducers(long wallClockMs, long maxBytes) {
    this.wallClockMs = wallClockMs;
    maxStateBytes = Math.min(maxBytes / COPY_COUNT, ProducerSnapshots.MAX_START_STATE_BYTES);
    states = new ProducerStates(new MemoryPool(maxStateBytes));
  }

  /**
   * Divides the producer state's memory among the threads of a conversion, which precedes the
   * recovery of any log's producers.
   */
  public static Supplier<ConvertedStartState.Builder> createFactory(
      Config config, ResourceBudget budget) {
    long maxBytes =
        budget.getPool(MemoryOwner.PRODUCER_STATE).getLimitBytes()
            / config.get(StorageSettings.SYNC_THREADS);
    return () -> new DeletedProducers(System.currentTimeMillis(), maxBytes);
  }

  @Override
  public void addBatch(RecordBatch batch) {
    if (FillerBatches.hasGap(nextOffset, batch)) {
      // A missing batch can be the marker of any open transaction.
      states.setTransactions(new PartitionTransactions());
    }
    nextOffset = batch.endOffset();
    // Only committed records are deleted.
    states.add(batch, batch.endOffset(), wallClockMs);
    states.getTransactions().deletePrefix(batch.endOffset());
    tryAddChecksum(batch);
  }

  @Override
  public byte[] encodeState(long startOffset) {
    if (nextOffset < startOffset) {
      states.setTransactions(new PartitionTransactions());
    }
    // The copy keeps the coordinator epochs of the markers, but not their offsets.
    return ProducerSnapshots.encodeStartState(
        states.copyBefore(Long.MAX_VALUE, new MemoryPool(maxStateBytes)), startOffset);
  }

  /** Returns false if the records of {@code batch} cannot identify a retry. */
  private boolean tryAddChecksum(RecordBatch batch) {
    if (batch.baseSequence() < 0 || !BatchComparison.hasAllRecords(batch)) {
      return false;
    }
    try {
      states.addChecksum(batch, RecordChecksum.computeChecksum(batch, batch.recordCount()));
      return true;
    } catch (MalformedInputException _) {
      return false;
    }
  }
}
