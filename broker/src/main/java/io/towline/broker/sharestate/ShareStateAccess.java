package io.towline.broker.sharestate;

import io.towline.coordinator.record.ShareKey;
import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.protocol.message.share.ReadShareGroupStateResponse;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponse;
import io.towline.protocol.message.share.StateOutcome;
import io.towline.protocol.message.share.WriteShareGroupStateRequest;
import java.util.concurrent.CompletableFuture;

/**
 * The share coordinators, as the leader of a share partition uses them. Each call is one attempt.
 * Futures complete on any thread, within a timeout, and never exceptionally.
 */
public interface ShareStateAccess {
  CompletableFuture<ReadShareGroupStateResponse.Partition> readState(ShareKey key, int leaderEpoch);

  /**
   * Unlike {@link #readState}, it fences no leader, and returns the leader epoch of the state's
   * latest read or reset, or -1 if that is unknown. Its error message has the state's {@link
   * ShareLogEpochs}.
   */
  CompletableFuture<ReadShareGroupStateSummaryResponse.Partition> inspectState(ShareKey key);

  /** Replaces the state of {@code stateEpoch}. A coordinator may require a second attempt. */
  CompletableFuture<StateOutcome> restartState(ShareKey key, int stateEpoch, long startOffset);

  CompletableFuture<StateOutcome> writeState(
      ShareKey key, WriteShareGroupStateRequest.Partition change);
}
