package io.towline.protocol.extension;

import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;

/**
 * A heartbeat response, and the time until the relay expects the next heartbeats of all its
 * children. The relay puts that time into the upper half of {@code throttleTimeMs}.
 *
 * @param response the active controller's response
 * @param delayMs 0 in a response that no relay has forwarded
 */
public record HeartbeatPhase(BrokerHeartbeatResponse response, int delayMs) {
  private static final int LOWER_HALF = 0xffff;

  public BrokerHeartbeatResponse encode() {
    return replaceThrottleTime(response, response.throttleTimeMs() | delayMs << Short.SIZE);
  }

  public static HeartbeatPhase decode(BrokerHeartbeatResponse response) {
    return new HeartbeatPhase(
        replaceThrottleTime(response, response.throttleTimeMs() & LOWER_HALF),
        response.throttleTimeMs() >>> Short.SIZE);
  }

  private static BrokerHeartbeatResponse replaceThrottleTime(
      BrokerHeartbeatResponse response, int throttleTimeMs) {
    return new BrokerHeartbeatResponse(
        throttleTimeMs,
        response.errorCode(),
        response.isCaughtUp(),
        response.isFenced(),
        response.shouldShutDown());
  }
}
