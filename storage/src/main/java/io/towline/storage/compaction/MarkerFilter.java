package io.towline.storage.compaction;

import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.AbortedTransactions;
import io.towline.storage.batch.SequenceRun;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides which transaction markers a compaction pass keeps. It must see the whole log in order.
 *
 * <p>A marker stays while any batch of its transaction does, even one without records, since a
 * replay would otherwise leave the transaction open. It then stays for {@code delete.retention.ms},
 * for the readers that have received those batches.
 */
final class MarkerFilter {
  private final Map<Long, SequenceRun> sequenceRuns;
  private final AbortedTransactions aborted;
  private final long copiedOffset;
  private final long expiryTimeMs;
  private final long deleteHorizonMs;

  /** The producers with a kept transactional batch after their last marker. */
  private final LongSet openProducerIds = new LongOpenHashSet();

  private final LongSet removedAbortOffsets = new LongOpenHashSet();
  private boolean hasExpiringMarker;

  /**
   * Creates a filter that keeps every marker from {@code copiedOffset} on, for a copying follower.
   */
  MarkerFilter(
      Map<Long, SequenceRun> sequenceRuns,
      AbortedTransactions aborted,
      long copiedOffset,
      long nowMs,
      long expiryTimeMs,
      long deleteRetentionMs) {
    this.sequenceRuns = sequenceRuns;
    this.aborted = aborted;
    this.copiedOffset = copiedOffset;
    this.expiryTimeMs = expiryTimeMs;
    deleteHorizonMs = nowMs + Math.min(deleteRetentionMs, Long.MAX_VALUE - nowMs);
  }

  /** Whether a later pass can remove a marker that this one has kept. */
  boolean hasExpiringMarker() {
    return hasExpiringMarker;
  }

  void recordKeptBatch(RecordBatch batch) {
    if (batch.isTransactional() && !batch.isControl()) {
      openProducerIds.add(batch.producerId());
    }
  }

  /** Returns what replaces the control batch {@code batch}, or null if nothing does. */
  @Nullable ByteBuffer filterBatch(RecordBatch batch, boolean keepsHeader) {
    if (openProducerIds.remove(batch.producerId()) || keepsHeader || holdsLatestEpoch(batch)) {
      return batch.toBuffer();
    }
    TransactionMarker marker = TransactionMarker.parse(batch);
    if (marker == null) {
      return null;
    }
    if (batch.hasDeleteHorizon()
        && batch.baseTimestamp() <= expiryTimeMs
        && batch.endOffset() <= copiedOffset) {
      if (aborted.contains(batch)) {
        removedAbortOffsets.add(batch.baseOffset());
      }
      return null;
    }
    hasExpiringMarker = true;
    return (batch.hasDeleteHorizon() ? batch : marker.addDeleteHorizon(batch, deleteHorizonMs))
        .toBuffer();
  }

  /**
   * Frees the aborted ranges whose markers were removed. An earlier pass has removed their batches.
   */
  void removeAbortedRanges() {
    if (!removedAbortOffsets.isEmpty()) {
      aborted.removeTransactions(removedAbortOffsets::contains);
    }
  }

  /**
   * Whether a replica that replays the log needs {@code batch} to fence a producer or a
   * coordinator.
   */
  private boolean holdsLatestEpoch(RecordBatch batch) {
    SequenceRun run = sequenceRuns.get(batch.producerId());
    return run != null && run.mayBeLastMarker(batch);
  }
}
