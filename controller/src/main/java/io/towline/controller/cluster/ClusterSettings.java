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
          "The time without a heartbeat after which a Towline broker loses its leaderships and ISR memberships, without being fenced. It sends five heartbeats in that time. 0 disables all suspicion of brokers.");

  private ClusterSettings() {}
}
