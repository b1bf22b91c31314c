package io.towline.node;

import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;

/**
 * The time during which the controller does not replace a partition leader on suspicion.
 * Thread-safe.
 *
 * <p>It is granted in heartbeat responses, to brokers for which {@link
 * IncarnationIds#supportsLeases} holds. {@code throttleTimeMs} is the delay until the next
 * heartbeat, and {@code isCaughtUp} renews the lease for {@value #HEARTBEATS_PER_LEASE} such
 * delays. A controller that never suspects answers with a delay of 0.
 */
public final class LeadershipLease {
  private static final int HEARTBEATS_PER_LEASE = 5;

  private volatile long expiryMs = Long.MAX_VALUE;
  private volatile boolean isRenewalSuspended;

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
   * @return the delay until the next heartbeat, which is {@code maxDelayMs} at most
   */
  public int applyResponse(BrokerHeartbeatResponse response, long sentMs, int maxDelayMs) {
    int delayMs = response.throttleTimeMs();
    if (delayMs <= 0) {
      expiryMs = Long.MAX_VALUE;
      return maxDelayMs;
    }
    boolean isGranted = response.isCaughtUp() && !response.isFenced();
    expiryMs = sentMs + (isGranted ? (long) delayMs * HEARTBEATS_PER_LEASE : 0);
    return isRenewalSuspended ? maxDelayMs : Math.min(delayMs, maxDelayMs);
  }

  public boolean isValid(long nowMs) {
    return nowMs < expiryMs;
  }

  /** While suspended, the broker keeps its session, and the controller moves its leaderships. */
  public void setRenewalSuspended(boolean isSuspended) {
    isRenewalSuspended = isSuspended;
  }
}
