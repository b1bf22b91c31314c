package io.towline.coordinator.share;

import io.towline.coordinator.record.ShareKey;
import io.towline.protocol.message.share.StateOutcome;
import java.util.concurrent.CompletableFuture;

/**
 * The share coordinators, as a group coordinator uses them. Futures complete on any thread, within
 * a timeout, and never exceptionally.
 */
public interface ShareStateStore {
  CompletableFuture<StateOutcome> initializeState(ShareKey key, int stateEpoch, long startOffset);

  CompletableFuture<StateOutcome> deleteState(ShareKey key);
}
