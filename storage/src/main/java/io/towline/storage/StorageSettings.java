package io.towline.storage;

import io.towline.config.Setting;
import io.towline.storage.space.SpaceStatus;
import java.nio.file.Path;

/** The keys that tune a broker's data directories. */
public final class StorageSettings {
  public static final Setting<Integer> WAL_CHECKPOINT_BYTES =
      Setting.defineInt(
          "towline.log.wal.checkpoint.bytes",
          128 << 20,
          4096,
          "The size of the write-ahead log at which all segments are synced and it starts over. A restart replays about this much. Unless this is set, it is at most an eighth of the heap.");

  /**
   * 0 selects direct segment writes for every append, which writes each byte once instead of twice.
   * That is not the default because it costs one sync per partition instead of one for all. Use it
   * on a disk with little write endurance and few partitions. See
   * journal/decisions/storage/write-ahead-log.md.
   */
  public static final Setting<Integer> WAL_BYPASS_BYTES =
      Setting.defineInt(
          "towline.log.wal.bypass.bytes",
          128 << 10,
          0,
          "A partition with this many bytes waiting for a sync writes them to its segment only, not to the write-ahead log.");

  public static final Setting<Integer> WAL_COMMIT_INTERVAL_US =
      Setting.defineInt(
          "towline.log.wal.commit.interval.us",
          2000,
          0,
          "The least time between two syncs of the write-ahead log. An idle log syncs at once, and so does a batch of 8 KiB or more. Lower it for a lower median latency at a higher CPU cost.");

  public static final Setting<Integer> CACHE_BYTES =
      Setting.defineInt(
          "towline.log.cache.bytes",
          96 << 20,
          4096,
          "The heap for recent batches, per data directory. Appends are delayed while it is full. Unless this is set, all directories together take at most an eighth of the heap.");
  public static final Setting<Long> RESERVE_BYTES =
      Setting.defineLong(
          "towline.log.reserve.bytes",
          SpaceStatus.AUTOMATIC_RESERVE,
          SpaceStatus.AUTOMATIC_RESERVE,
          "The free space below which a data directory refuses producers. Followers pause at half of it, and coordinators and compaction at a quarter. -1 selects a tenth of the file system, at most 4 GiB. With 0, a full disk takes the directory offline.");
  public static final Setting<Integer> MAX_OPEN_FILES =
      Setting.defineInt(
          "towline.log.max.open.files",
          4096,
          1,
          "The number of segment files kept open, per data directory. All directories together take less than a quarter of the file descriptor limit.");
  public static final Setting<Integer> SYNC_THREADS =
      Setting.defineInt(
          "towline.log.sync.threads",
          8,
          1,
          "The number of partitions that are synced or recovered at once, per data directory.");
  public static final Setting<Long> RETENTION_CHECK_INTERVAL_MS =
      Setting.defineLong(
          "log.retention.check.interval.ms",
          300_000L,
          1,
          "The interval at which expired segments are deleted.");
  public static final Setting<Boolean> CLEANER_ENABLE =
      Setting.defineBoolean(
          "log.cleaner.enable",
          true,
          "Whether compaction runs. Without it, compacted topics grow without limit.");
  public static final Setting<Long> CLEANER_BACKOFF_MS =
      Setting.defineLong(
          "log.cleaner.backoff.ms",
          15_000L,
          0,
          "The interval at which compacted topics are checked for work.");
  public static final Setting<Long> CLEANER_BUFFER_BYTES =
      Setting.defineLong(
          "log.cleaner.dedupe.buffer.size",
          32L << 20,
          1,
          "The heap for the keys of one compaction pass, per data directory. Further keys go to a temporary file.");

  public static final Setting<Path> WITNESS_DIR =
      Setting.defineString(
              "towline.witness.dir",
              null,
              "The directory in which a node records how far its directories have advanced, to detect that one was rolled back. It is used only if it is on another device than the data; never restore it from a backup. Default: memory, so that after a reboot the node must verify its data with its peers.")
          .map(Path::of);

  private StorageSettings() {}
}
