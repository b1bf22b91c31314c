package io.towline.broker.partition;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replays a log that has lost its state files on its leader's start state, on a disk thread. */
final class StartStateReplay {
  private static final Logger LOG = LoggerFactory.getLogger(StartStateReplay.class);

  private final PartitionLog log;
  private final long startOffset;
  private final CompletableFuture<ProducerStates> result;

  /** Takes over {@code states}, which must be the state at the start offset of {@code log}. */
  StartStateReplay(
      PartitionLog log, ProducerStates states, long wallClockMs, Executor diskExecutor) {
    this.log = log;
    startOffset = log.getStartOffset();
    LOG.info("Replaying {} on the producer state of its leader", log.getDirectory());
    result = CompletableFuture.supplyAsync(() -> replayLog(states, wallClockMs), diskExecutor);
  }

  boolean isDone() {
    return result.isDone();
  }

  /**
   * Returns null if the replay has failed, or may have skipped records that were deleted meanwhile.
   */
  @Nullable ProducerStates getResult() {
    if (result.isCompletedExceptionally()) {
      LOG.error("Cannot replay {}", log.getDirectory(), result.exceptionNow());
      return null;
    }
    return log.getStartOffset() == startOffset ? result.resultNow() : null;
  }

  private ProducerStates replayLog(ProducerStates states, long wallClockMs) {
    try {
      log.forEachBatch(
          startOffset,
          batch -> states.add(RecordBatch.wrap(batch), log.getHighWatermark(), wallClockMs));
      return states;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
