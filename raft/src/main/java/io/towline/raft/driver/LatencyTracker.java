package io.towline.raft.driver;

import io.towline.raft.LatencyListener;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.RoleName;
import java.util.ArrayDeque;
import java.util.List;

/** Times the commit path for a {@link LatencyListener}. */
final class LatencyTracker {
  private record Append(long endOffset, long startNanos) {}

  private final ArrayDeque<Append> uncommittedAppends = new ArrayDeque<>();
  private volatile LatencyListener listener = new LatencyListener() {};

  private int leaderId = ElectionState.NO_LEADER;
  private int epoch;
  private long highWatermark = -1;
  private long commitNanos = System.nanoTime();

  void setListener(LatencyListener listener) {
    this.listener = listener;
  }

  /** Raft thread only. */
  void recordAppend(long endOffset) {
    uncommittedAppends.add(new Append(endOffset, System.nanoTime()));
  }

  /** Raft thread only. */
  void recordView(QuorumView view) {
    if (view.confirmedLeaderId() != leaderId || view.epoch() != epoch) {
      leaderId = view.confirmedLeaderId();
      epoch = view.epoch();
      listener.recordLeader(leaderId, epoch, System.nanoTime() - commitNanos);
    }
    // A new leader's first commit ends the gap that the listener was given.
    if (view.highWatermark() > highWatermark) {
      highWatermark = view.highWatermark();
      commitNanos = System.nanoTime();
    }
    if (view.role() != RoleName.LEADER) {
      uncommittedAppends.clear();
    }
    while (!uncommittedAppends.isEmpty()
        && uncommittedAppends.element().endOffset <= view.highWatermark()) {
      listener.recordCommit(System.nanoTime() - uncommittedAppends.remove().startNanos);
    }
  }

  void recordDiskTasks(List<DiskTask> tasks, long nanos) {
    if (tasks.stream().anyMatch(DiskTask.Append.class::isInstance)) {
      listener.recordSync(nanos);
    }
  }
}
