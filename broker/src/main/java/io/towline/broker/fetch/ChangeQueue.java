package io.towline.broker.fetch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * The entries of a session whose replicas have changed. Replicas add to it under their own locks,
 * so its lock is a leaf.
 */
final class ChangeQueue {
  private final Runnable wakeTask;

  @GuardedBy("this")
  private final ArrayList<SessionEntry> entries = new ArrayList<>();

  @GuardedBy("this")
  private boolean hasUrgentChange;

  @GuardedBy("this")
  private boolean wakesAtAnyChange;

  @GuardedBy("this")
  private @Nullable Executor parkedExecutor;

  ChangeQueue(Runnable wakeTask) {
    this.wakeTask = wakeTask;
  }

  synchronized void add(SessionEntry entry, boolean isUrgent) {
    if (!entry.isQueued) {
      entry.isQueued = true;
      entries.add(entry);
    }
    if (isUrgent || wakesAtAnyChange) {
      hasUrgentChange = true;
      if (parkedExecutor != null) {
        // One task serves all the changes that arrive before it runs.
        parkedExecutor.execute(wakeTask);
        parkedExecutor = null;
      }
    }
  }

  synchronized void drainTo(Set<SessionEntry> target) {
    for (SessionEntry entry : entries) {
      entry.isQueued = false;
      if (!entry.isRemoved()) {
        target.add(entry);
      }
    }
    entries.clear();
    hasUrgentChange = false;
    wakesAtAnyChange = false;
    parkedExecutor = null;
  }

  synchronized void trimToSize() {
    entries.trimToSize();
  }

  /**
   * Runs the wake task on {@code executor} at the first change since the last drain that is urgent,
   * or of any kind if {@code isAnyChangeUrgent}.
   */
  synchronized void park(Executor executor, boolean isAnyChangeUrgent) {
    wakesAtAnyChange = isAnyChangeUrgent;
    if (hasUrgentChange || (isAnyChangeUrgent && !entries.isEmpty())) {
      executor.execute(wakeTask);
    } else {
      parkedExecutor = executor;
    }
  }
}
