package io.towline.protocol.extension;

import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;

/**
 * A controller's decision on a broker's leadership lease, in a heartbeat response to a broker for
 * which {@link IncarnationIds#supportsLeases} holds. {@code throttleTimeMs} is the delay, its
 * parity is {@code isAnyBrokerExempt}, and {@code isCaughtUp} of an unfenced broker is {@code
 * isGranted}.
 *
 * @param heartbeatDelayMs the delay until the next heartbeat; 0 from a controller that never
 *     suspects, such as a stock one
 * @param isAnyBrokerExempt whether some broker has a {@link SuspicionExemption}
 */
public record LeaseGrant(int heartbeatDelayMs, boolean isGranted, boolean isAnyBrokerExempt) {
  private static final int HEARTBEATS_PER_LEASE = 5;

  /** Returns a lease of {@code durationMs} at most, or its refusal. */
  public static LeaseGrant create(int durationMs, boolean isGranted, boolean isAnyBrokerExempt) {
    int evenDelayMs = durationMs / HEARTBEATS_PER_LEASE / 2 * 2;
    return new LeaseGrant(
        isAnyBrokerExempt ? evenDelayMs - 1 : evenDelayMs, isGranted, isAnyBrokerExempt);
  }

  public static LeaseGrant decode(BrokerHeartbeatResponse response) {
    int delayMs = MassFailoverNotice.decode(response).response().throttleTimeMs();
    return new LeaseGrant(delayMs, response.isCaughtUp() && !response.isFenced(), delayMs % 2 == 1);
  }

  public BrokerHeartbeatResponse encode(BrokerHeartbeatResponse response) {
    return new BrokerHeartbeatResponse(
        heartbeatDelayMs,
        response.errorCode(),
        response.isFenced() ? response.isCaughtUp() : isGranted,
        response.isFenced(),
        response.shouldShutDown());
  }

  /** Returns how long the lease lasts from the time at which the heartbeat was first sent. */
  public long getDurationMs() {
    return isGranted ? (long) heartbeatDelayMs * HEARTBEATS_PER_LEASE : 0;
  }
}
