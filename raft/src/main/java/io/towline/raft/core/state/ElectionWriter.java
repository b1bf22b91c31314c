package io.towline.raft.core.state;

import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.VoterHistory;
import java.util.function.Supplier;

/** Holds the epoch, leader and vote of the local node, and decides when they are written. */
final class ElectionWriter {
  private static final int MAX_WRITE_DELAY_MS = 600;

  private final ReplicaContext context;
  private ElectionState state;
  private ElectionState writtenState;
  private boolean isWriteDeferred;
  private long delayedWriteMs;

  ElectionWriter(ReplicaContext context, ElectionState stored) {
    this.context = context;
    state = stored;
    writtenState = stored;
  }

  ElectionState getState() {
    return state;
  }

  void persist(ElectionState next) {
    state = next;
    if (!isWriteDeferred) {
      writeIfChanged();
    }
  }

  /** Adopts {@code next}, which must add no promise, and leaves it to {@link #writeIfDue}. */
  void persistLater(ElectionState next) {
    state = next;
    // A random delay keeps a majority from writing at once.
    delayedWriteMs =
        context.clock().getNowMs()
            + context.random().nextInt(MAX_WRITE_DELAY_MS / 2, MAX_WRITE_DELAY_MS);
  }

  void writeIfDue() {
    if (context.clock().getNowMs() >= delayedWriteMs) {
      writeIfChanged();
    }
  }

  /** Implements {@link Replica#persistOnce}. */
  <T> T persistOnce(Supplier<T> transitions) {
    isWriteDeferred = true;
    T result = transitions.get();
    isWriteDeferred = false;
    writeIfChanged();
    return result;
  }

  private void writeIfChanged() {
    if (!state.equals(writtenState)) {
      writtenState = state;
      VoterHistory history = context.log().getVoterHistory();
      var task = new DiskTask.WriteElection(state, history.kraftVersion(), history.voterSet());
      if (context.config().canVote()) {
        context.outbox().persist(task);
      } else {
        // A broker neither votes nor acknowledges, so its next Fetch need not wait for this write.
        context.disk().submit(task);
      }
    }
  }
}
