package io.towline.broker.produce;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.Scheduler;
import io.towline.node.LeadershipLease;

/**
 * Detects that this broker was paused or cut off for so long that clients may have timed out and
 * retried elsewhere. Forwarding their old requests would then store old records after newer ones.
 * Thread-safe.
 */
final class OutageMonitor {
  private static final int CHECK_INTERVAL_MS = 250;

  /** A refused lease expires when its heartbeat is sent, which by default happens every 2 s. */
  private static final int MAX_HEARTBEAT_AGE_MS = 3_000;

  /** TCP's longest retransmission timeout: old requests can arrive this long after an outage. */
  private static final int MAX_DELIVERY_DELAY_MS = 120_000;

  private final LeadershipLease lease;
  private final Scheduler clock;
  private final int minOutageMs;

  @GuardedBy("this")
  private long contactTimeMs;

  @GuardedBy("this")
  private long outageTimeMs = Long.MIN_VALUE;

  OutageMonitor(LeadershipLease lease, Scheduler clock, int minOutageMs) {
    this.lease = lease;
    this.clock = clock;
    this.minOutageMs = minOutageMs;
    contactTimeMs = clock.getNowMs();
    clock.repeat(this::hasRecentOutage, CHECK_INTERVAL_MS);
  }

  synchronized boolean hasRecentOutage() {
    long nowMs = clock.getNowMs();
    if (nowMs - contactTimeMs > minOutageMs) {
      outageTimeMs = nowMs;
    }
    if (lease.isValid(nowMs - MAX_HEARTBEAT_AGE_MS)) {
      contactTimeMs = nowMs;
    }
    return outageTimeMs > nowMs - MAX_DELIVERY_DELAY_MS;
  }
}
