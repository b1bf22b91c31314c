package io.towline.controller.engine;

import io.towline.config.Setting;

/** The keys that decide when and how the active controller appends. */
public final class EngineSettings {
  public static final Setting<Integer> MAX_IDLE_INTERVAL_MS =
      Setting.defineInt(
          "metadata.max.idle.interval.ms",
          500,
          0,
          "The longest time without a metadata record; an idle controller writes a no-op. 0 disables this.");
  public static final Setting<Integer> BULK_DELAY_MS =
      Setting.defineInt(
          "towline.controller.bulk.delay.ms",
          2,
          0,
          "How long the records of a large request may queue behind earlier ones on their way to the brokers. With 0, each is admitted so that it commits as the previous one arrives. A higher value finishes a burst sooner and with less CPU, and delays small changes by about as much.");

  public static final Setting<Integer> MAX_BACKLOG_MS =
      Setting.defineInt(
          "towline.controller.max.backlog.ms",
          500,
          1,
          "How far small changes may put the typical broker behind the log. Beyond it they are admitted at the rate at which the brokers receive them.");

  /**
   * Compresses large metadata batches with zstd.
   *
   * <p>Gain: change records shrink 3.6 times and creations 10 times, and a burst on a saturated
   * link ends that much sooner. Off by default because stock controllers never write such batches,
   * although they read them. Enable it when the leader's link limits a burst. See
   * journal/metadata-compression.md.
   */
  public static final Setting<Boolean> COMPRESSION =
      Setting.defineBoolean(
          "towline.controller.compression.enable",
          false,
          "Whether to compress large metadata batches with zstd.");

  private EngineSettings() {}
}
