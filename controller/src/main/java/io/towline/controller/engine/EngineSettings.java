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
          "How long the records of a large request may queue behind earlier ones on their way to the brokers, in addition to one round trip of up to 30 ms. A higher value finishes a burst sooner and with less CPU, and delays small changes by about as much.");

  public static final Setting<Integer> MAX_BACKLOG_MS =
      Setting.defineInt(
          "towline.controller.max.backlog.ms",
          500,
          1,
          "How far small changes may put the typical broker behind the log, and large ones the slow stock brokers' applied offset. Towline brokers get a tenth of it for large changes. Beyond it they are admitted at the brokers' rate.");

  /**
   * Change records shrink 3.6 times and creations 10 times. Stock reads such batches but never
   * writes them, so by default a cluster with a stock node gets none. See
   * journal/decisions/delivery/metadata-compression.md.
   */
  public static final Setting<Boolean> COMPRESSION =
      Setting.defineBoolean(
          "towline.controller.compression.enable",
          null,
          "Whether to compress large metadata batches with zstd. Default: while every registered node is Towline, unless towline.quorum.strict.stock.replies is set.");

  public static final Setting<Long> METADATA_MEMORY_BYTES =
      Setting.defineLong(
          "towline.controller.metadata.memory.bytes",
          null,
          1,
          "The estimated heap of the metadata and of the replicas of one broker, above which no topic, partition or delegation token is created. Every node must have five times as much heap. Default: a fifth of this controller's heap.");

  private EngineSettings() {}
}
