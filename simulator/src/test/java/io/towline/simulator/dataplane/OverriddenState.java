package io.towline.simulator.dataplane;

import io.towline.storage.batch.SequenceRun;
import io.towline.storage.log.FollowerOffsets;
import io.towline.storage.log.LogStateProvider;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.log.StateSnapshot;
import io.towline.storage.log.TransactionOutcomes;
import java.util.Map;

/**
 * Hides parts of a replica's state from its store, which then behaves like another implementation.
 */
final class OverriddenState implements LogStateProvider {
  private final PartitionLog log;
  private final LogStateProvider delegate;
  private boolean hidesProducers;
  private boolean hidesFollowers;
  private boolean savesEmptySnapshots;

  private OverriddenState(PartitionLog log) {
    this.log = log;
    delegate = log.getStateProvider();
  }

  static OverriddenState of(PartitionLog log) {
    var state = new OverriddenState(log);
    log.setStateProvider(state);
    return state;
  }

  void hideProducers() {
    hidesProducers = true;
  }

  void hideFollowers() {
    hidesFollowers = true;
  }

  void saveEmptySnapshots() {
    savesEmptySnapshots = true;
  }

  @Override
  public StateSnapshot createSnapshot() {
    return savesEmptySnapshots
        ? new StateSnapshot(log.getEndOffset(), new byte[0])
        : delegate.createSnapshot();
  }

  @Override
  public Map<Long, SequenceRun> getSequenceRuns() {
    return hidesProducers ? Map.of() : delegate.getSequenceRuns();
  }

  @Override
  public FollowerOffsets getFollowerOffsets() {
    return hidesFollowers ? FollowerOffsets.NONE : delegate.getFollowerOffsets();
  }

  @Override
  public TransactionOutcomes getTransactionOutcomes() {
    return delegate.getTransactionOutcomes();
  }

  @Override
  public void handleDurableOffset() {
    delegate.handleDurableOffset();
  }
}
