package io.towline.controller.cluster;

import io.towline.config.Setting;

/** The keys of broker failure detection. */
public final class ClusterSettings {
  public static final Setting<Integer> SESSION_TIMEOUT_MS =
      Setting.defineDuration(
          "broker.session.timeout.ms",
          9_000,
          "The lease that a heartbeat grants. A broker whose lease ends is fenced.");
  public static final Setting<Boolean> FAST_FENCING =
      Setting.defineBoolean(
          "towline.controller.fast.fencing.enable",
          true,
          "Whether a broker is fenced before its lease ends once its heartbeat connection has closed and all its listeners refuse connections.");

  public static final Setting<Integer> SUSPICION_TIMEOUT_MS =
      Setting.defineInt(
              "towline.controller.suspicion.timeout.ms",
              600,
              0,
              "The time without a heartbeat after which a Towline broker loses its leaderships and ISR memberships, without being fenced. It sends five heartbeats in that time. It is at least 50, and the same on all controllers; 0 disables all suspicion of brokers.")
          .map(ClusterSettings::validateSuspicionTimeout);

  /** A lease is encoded in fifths of this timeout, and 0 ms would mean a long lease. */
  private static final int MIN_SUSPICION_TIMEOUT_MS = 50;

  private ClusterSettings() {}

  private static int validateSuspicionTimeout(int timeoutMs) {
    if (timeoutMs != 0 && timeoutMs < MIN_SUSPICION_TIMEOUT_MS) {
      throw new IllegalArgumentException("expected 0, or at least " + MIN_SUSPICION_TIMEOUT_MS);
    }
    return timeoutMs;
  }
}
