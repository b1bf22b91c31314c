package io.towline.node;

import io.towline.protocol.Uuid;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import java.util.List;

/**
 * The time during which the controller does not replace a partition leader on suspicion.
 * Thread-safe.
 *
 * <p>It is granted in heartbeat responses, to brokers for which {@link
 * IncarnationIds#supportsLeases} holds. {@code throttleTimeMs} is the delay until the next
 * heartbeat, and {@code isCaughtUp} renews the lease for {@value #HEARTBEATS_PER_LEASE} such
 * delays. A controller that never suspects answers with a delay of 0, which counts as a long lease
 * of {@value #INTERVALS_PER_LONG_LEASE} heartbeat intervals. A heartbeat with a {@link
 * BrokerCondition} shows that the broker holds no long lease.
 */
public final class LeadershipLease {
  private static final int HEARTBEATS_PER_LEASE = 5;

  /** With the default settings, a long lease ends 3 s before the broker's session. */
  private static final int INTERVALS_PER_LONG_LEASE = 3;

  private volatile long expiryMs = Long.MAX_VALUE;
  private volatile boolean hasSuspectingController;
  private volatile BrokerCondition condition = BrokerCondition.NORMAL;

  /** Returns {@code response} with a lease of {@code durationMs} at most, or with its refusal. */
  public static BrokerHeartbeatResponse encodeLease(
      BrokerHeartbeatResponse response, int durationMs, boolean isGranted) {
    return new BrokerHeartbeatResponse(
        durationMs / HEARTBEATS_PER_LEASE,
        response.errorCode(),
        response.isFenced() ? response.isCaughtUp() : isGranted,
        response.isFenced(),
        response.shouldShutDown());
  }

  /**
   * Applies the successful response to a heartbeat that was first sent at {@code sentMs}.
   *
   * @param intervalMs the value of {@code broker.heartbeat.interval.ms}
   * @return the delay until the next heartbeat, which is {@code intervalMs} at most
   */
  public int applyResponse(BrokerHeartbeatResponse response, long sentMs, int intervalMs) {
    int delayMs = response.throttleTimeMs();
    hasSuspectingController = delayMs > 0;
    if (!hasSuspectingController) {
      expiryMs = sentMs + (response.isFenced() ? 0 : (long) intervalMs * INTERVALS_PER_LONG_LEASE);
      return intervalMs;
    }
    boolean isGranted = response.isCaughtUp() && !response.isFenced();
    expiryMs = sentMs + (isGranted ? (long) delayMs * HEARTBEATS_PER_LEASE : 0);
    return Math.min(delayMs, intervalMs);
  }

  /** Ends the lease, which is unlimited until the broker first contacts a controller. */
  public void invalidate() {
    expiryMs = Long.MIN_VALUE;
  }

  public boolean isValid(long nowMs) {
    return nowMs < expiryMs;
  }

  public void setCondition(BrokerCondition next) {
    condition = next;
  }

  /** Returns the next heartbeat's {@code offlineLogDirs}. */
  public List<Uuid> appendCondition(List<Uuid> offlineDirectoryIds) {
    return hasSuspectingController ? condition.appendTo(offlineDirectoryIds) : offlineDirectoryIds;
  }
}
