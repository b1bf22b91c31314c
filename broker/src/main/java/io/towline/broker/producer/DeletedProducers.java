package io.towline.broker.producer;

import io.towline.protocol.MalformedInputException;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordChecksum;
import io.towline.storage.batch.FillerBatches;
import io.towline.storage.log.ConvertedStartState;

/**
 * Replays the deleted batches in a stock broker's segments, so that their retries are recognized.
 */
public final class DeletedProducers implements ConvertedStartState.Builder {
  private final ProducerStates states =
      new ProducerStates(ProducerSnapshots.createStartStatePool());
  private final long wallClockMs;
  private long nextOffset;

  public DeletedProducers(long wallClockMs) {
    this.wallClockMs = wallClockMs;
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
        states.copyBefore(Long.MAX_VALUE, ProducerSnapshots.createStartStatePool()), startOffset);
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
