package io.towline.coordinator.share;

import io.towline.coordinator.record.ShareKey;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponse;
import io.towline.protocol.message.share.StateOutcome;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * The share coordinators, as a group coordinator uses them. Futures complete on any thread, within
 * a timeout unless their {@link SenderCheck} does not call back, and never exceptionally.
 */
public interface ShareStateStore {
  /**
   * Precedes each repetition of a request. A share coordinator takes the repetition as proof that
   * the request is not older than its state.
   */
  interface SenderCheck {
    /** Calls back with whether the sender still had its role after this call. Thread-safe. */
    void confirmSender(Consumer<Boolean> callback);
  }

  CompletableFuture<StateOutcome> initializeState(
      ShareKey key, int stateEpoch, long startOffset, SenderCheck check);

  CompletableFuture<StateOutcome> deleteState(ShareKey key, SenderCheck check);

  CompletableFuture<ReadShareGroupStateSummaryResponse.Partition> readSummary(ShareKey key);
}
