package io.towline.coordinator;

import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.share.ShareStateStore;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.StateOutcome;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Share coordinators that answer when a test tells them to. */
final class ScriptedShareStates implements ShareStateStore {
  /** A deletion has the state epoch -1. */
  record Call(
      ShareKey key, int stateEpoch, long startOffset, CompletableFuture<StateOutcome> result) {
    void complete(ErrorCode error) {
      result.complete(new StateOutcome(key.partition(), error.code(), null));
    }
  }

  private final List<Call> calls = new ArrayList<>();

  List<Call> takeCalls() {
    List<Call> taken = List.copyOf(calls);
    calls.clear();
    return taken;
  }

  @Override
  public CompletableFuture<StateOutcome> initializeState(
      ShareKey key, int stateEpoch, long startOffset) {
    calls.add(new Call(key, stateEpoch, startOffset, new CompletableFuture<>()));
    return calls.getLast().result;
  }

  @Override
  public CompletableFuture<StateOutcome> deleteState(ShareKey key) {
    return initializeState(key, -1, -1);
  }
}
