package io.towline.broker.producer;

import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.BatchCursor;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds the sequences that a converted log holds below {@code endOffset}, of which stock's snapshot
 * has only each producer's last batch. The log is read once, when a retry needs that. See
 * journal/decisions/storage/broker-swap.md.
 */
final class SequenceScan {
  private static final Logger LOG = LoggerFactory.getLogger(SequenceScan.class);

  private final long endOffset;
  private @Nullable CompletableFuture<Map<Long, ProducerEntry>> result;

  SequenceScan(long endOffset) {
    this.endOffset = endOffset;
  }

  long getEndOffset() {
    return endOffset;
  }

  /** Adds the sequences to {@code states}, or throws a retriable error until they are read. */
  void completeEntries(ProducerStates states, PartitionLog log, Executor diskExecutor) {
    if (result != null && result.isCompletedExceptionally()) {
      LOG.error("Cannot read the sequences of {}", log.getDirectory(), result.exceptionNow());
      result = null;
    }
    if (result == null) {
      LOG.info("Reading {} below offset={} to recognize a retry", log.getDirectory(), endOffset);
      var entries = new HashMap<Long, ProducerEntry>();
      states.forEachEntry((entry, id) -> entries.put(id, new ProducerEntry(entry.getEpoch())));
      result = CompletableFuture.supplyAsync(() -> readSequences(log, entries), diskExecutor);
    }
    if (result.state() != CompletableFuture.State.SUCCESS) {
      throw new ApiException(
          ErrorCode.REQUEST_TIMED_OUT,
          "The broker is reading %s-%d below offset=%d to recognize this retry"
              .formatted(log.getTopic(), log.getPartition(), endOffset));
    }
    Map<Long, ProducerEntry> earlierEntries = result.resultNow();
    states.forEachEntry((entry, id) -> {
      ProducerEntry earlier = earlierEntries.get(id);
      if (earlier != null) {
        entry.addEarlierSequences(earlier);
      }
    });
  }

  private Map<Long, ProducerEntry> readSequences(
      PartitionLog log, Map<Long, ProducerEntry> entries) {
    var batches = new BatchCursor(log, log.getStartOffset(), endOffset);
    try {
      for (ByteBuffer bytes = batches.next(); bytes != null; bytes = batches.next()) {
        RecordBatch batch = RecordBatch.wrap(bytes);
        ProducerEntry entry = entries.get(batch.producerId());
        if (entry != null && entry.getEpoch() == batch.producerEpoch() && !batch.isControl()) {
          entry.add(batch, endOffset, 0);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return entries;
  }
}
