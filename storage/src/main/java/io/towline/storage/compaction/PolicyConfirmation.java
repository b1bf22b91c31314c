package io.towline.storage.compaction;

import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link CleanupGuard#confirmPolicies} for a whole round of passes. It covers the
 * records that the logs had at this object's creation. Not thread-safe.
 */
public final class PolicyConfirmation {
  private record Extent(long truncationCount, long endOffset) {}

  private final IdentityHashMap<PartitionLog, Extent> extents = new IdentityHashMap<>();
  private final CleanupGuard guard;
  private final Runnable resultListener;

  /** Null until the first pass that is due. */
  private @Nullable CompletableFuture<Boolean> result;

  private boolean hasDeferredPass;

  /** {@code resultListener} runs on any thread, at a result for which a pass was deferred. */
  public PolicyConfirmation(List<PartitionLog> logs, CleanupGuard guard, Runnable resultListener) {
    this.guard = guard;
    this.resultListener = resultListener;
    for (PartitionLog log : logs) {
      synchronized (log) {
        extents.put(log, new Extent(log.getSegments().getTruncationCount(), log.getEndOffset()));
      }
    }
  }

  /** Returns whether the round has deferred a pass, so that the next round must use this object. */
  public boolean endRound() {
    if (result == null || !hasDeferredPass) {
      return false;
    }
    hasDeferredPass = false;
    var _ = result.whenComplete((_, _) -> resultListener.run());
    return true;
  }

  /** Returns the offset below which every record of {@code log} precedes the confirmation. */
  long getCoveredEndOffset(PartitionLog log, long truncationCount) {
    Extent extent = extents.get(log);
    return extent != null && extent.truncationCount() == truncationCount ? extent.endOffset() : 0;
  }

  /** Returns whether a pass over {@code log} by {@code policy} may start now. */
  boolean allowsPass(PartitionLog log, LogPolicy policy) {
    if (result == null) {
      result = guard.confirmPolicies();
    }
    Future.State state = result.state();
    hasDeferredPass |= state == Future.State.RUNNING;
    return state == Future.State.SUCCESS
        && result.resultNow()
        && guard.allowsCompaction(log)
        && log.getPolicy().equals(policy);
  }
}
