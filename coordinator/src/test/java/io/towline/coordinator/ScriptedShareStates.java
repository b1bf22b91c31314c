package io.towline.coordinator;

import io.towline.coordinator.record.ShareKey;
import io.towline.coordinator.share.ShareStateStore;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponse;
import io.towline.protocol.message.share.ReadShareGroupStateSummaryResponseBuilder;
import io.towline.protocol.message.share.StateOutcome;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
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

  final Set<ShareKey> missingKeys = new HashSet<>();
  int storedStateEpoch = 1;

  private final List<Call> calls = new ArrayList<>();

  List<Call> takeCalls() {
    List<Call> taken = List.copyOf(calls);
    calls.clear();
    return taken;
  }

  @Override
  public CompletableFuture<StateOutcome> initializeState(
      ShareKey key, int stateEpoch, long startOffset, SenderCheck check) {
    calls.add(new Call(key, stateEpoch, startOffset, new CompletableFuture<>()));
    return calls.getLast().result;
  }

  @Override
  public CompletableFuture<StateOutcome> deleteState(ShareKey key, SenderCheck check) {
    return initializeState(key, -1, -1, check);
  }

  @Override
  public CompletableFuture<ReadShareGroupStateSummaryResponse.Partition> readSummary(ShareKey key) {
    return CompletableFuture.completedFuture(
        new ReadShareGroupStateSummaryResponseBuilder.Partition()
            .setPartition(key.partition())
            .setStateEpoch(missingKeys.contains(key) ? 0 : storedStateEpoch)
            .setStartOffset(-1)
            .build());
  }
}
