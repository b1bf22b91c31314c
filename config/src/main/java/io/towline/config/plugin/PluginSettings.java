package io.towline.config.plugin;

import io.towline.config.Setting;

/** The keys that name plug-in classes, apart from those of security. */
public final class PluginSettings {
  public static final Setting<Integer> TIMEOUT_MS =
      Setting.defineInt(
          "towline.plugin.timeout.ms",
          10_000,
          1,
          "The time after which a call of a plug-in is interrupted and its request fails.");

  private PluginSettings() {}
}
