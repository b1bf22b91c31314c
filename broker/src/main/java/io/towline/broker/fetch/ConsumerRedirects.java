package io.towline.broker.fetch;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.PartitionId;
import io.towline.config.concurrent.Scheduler;
import java.util.HashMap;
import java.util.Map;

/**
 * The latest redirects of one connection's consumer to followers. If it returns at the same offset,
 * the follower has refused it, and the leader serves it for a while. Thread-safe.
 */
final class ConsumerRedirects {
  private static final long RETENTION_MS = 60_000;

  private record Redirect(long offset, boolean hasFailed) {}

  @GuardedBy("this")
  private Map<PartitionId, Redirect> redirects = new HashMap<>();

  synchronized void recordRedirect(PartitionId id, long offset, Scheduler scheduler) {
    if (redirects.isEmpty()) {
      scheduler.schedule(this::clearRedirects, RETENTION_MS);
    }
    redirects.put(id, new Redirect(offset, false));
  }

  /** Records a fetch at {@code offset}, and returns whether it may be redirected. */
  synchronized boolean allowsRedirect(PartitionId id, long offset) {
    Redirect last = redirects.get(id);
    if (last == null || (!last.hasFailed && last.offset != offset)) {
      return true;
    }
    redirects.put(id, new Redirect(last.offset, true));
    return false;
  }

  private synchronized void clearRedirects() {
    redirects = new HashMap<>();
  }
}
