package io.towline.broker.quota;

import io.towline.config.Setting;

/** The keys for client quotas. The quotas themselves are in the cluster's metadata. */
public final class QuotaSettings {
  public static final Setting<Integer> WINDOW_COUNT =
      Setting.defineInt(
          "quota.window.num",
          11,
          1,
          "A client that was idle may use this many windows of its quota at once, less one.");
  public static final Setting<Integer> WINDOW_SECONDS =
      Setting.defineInt("quota.window.size.seconds", 1, 1, "The length of one quota window.");
  public static final Setting<Integer> MAX_CONNECTION_RATE =
      Setting.defineClampedInt(
          "max.connection.creation.rate",
          null,
          1,
          "The number of connections that a broker accepts each second. Default: no limit.");

  private QuotaSettings() {}
}
