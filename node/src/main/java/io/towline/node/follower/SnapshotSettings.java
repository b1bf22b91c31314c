package io.towline.node.follower;

import io.towline.config.Setting;

/** When a node writes a snapshot of the metadata. */
public final class SnapshotSettings {
  public static final Setting<Long> MAX_BYTES_BETWEEN_SNAPSHOTS =
      Setting.defineLong(
          "metadata.log.max.record.bytes.between.snapshots",
          20L << 20,
          1,
          "A snapshot is written after this many bytes of metadata log, counted without compression. From 50,000 partitions, each node waits for 10 s without a burst or for eight times these bytes, and then up to 60 s more.");
  public static final Setting<Long> MAX_SNAPSHOT_INTERVAL_MS =
      Setting.defineLong(
          "metadata.log.max.snapshot.interval.ms",
          3_600_000L,
          0,
          "A snapshot is written once the records that no snapshot covers span this time. 0 disables it.");

  private SnapshotSettings() {}
}
