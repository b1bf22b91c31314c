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
  public static final Setting<Long> BULK_BACKLOG_BYTES =
      Setting.defineLong(
          "towline.controller.bulk.backlog.bytes",
          16_384L,
          0,
          "A large request waits until the typical broker is at most this far behind the end of the log, so that small changes are not stuck behind a burst.");

  /**
   * Compresses large metadata batches with zstd.
   *
   * <p>Gain: change records shrink 3.6 times and creations 10 times, and a burst on a saturated
   * link ends that much sooner. Off by default because stock controllers never write such batches,
   * although they read them. Enable it when the leader's link limits a burst. See
   * journal/controller-bulk-pacing.md.
   */
  public static final Setting<Boolean> COMPRESSION =
      Setting.defineBoolean(
          "towline.controller.compression.enable",
          false,
          "Whether to compress large metadata batches with zstd.");

  private EngineSettings() {}
}
