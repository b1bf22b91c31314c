package io.towline.storage.log;

/**
 * A topic's settings for rolling, retention and compaction.
 *
 * @param deletes whether retention applies
 * @param retentionMs negative for no limit
 * @param retentionBytes negative for no limit
 * @param deleteRetentionMs how long a tombstone stays, at least, after it was first compacted
 */
public record LogPolicy(
    int segmentBytes,
    long segmentMs,
    boolean deletes,
    long retentionMs,
    long retentionBytes,
    boolean compacts,
    long deleteRetentionMs,
    long minCompactionLagMs,
    long maxCompactionLagMs,
    double minDirtyRatio) {
  /** Applies until the topic's settings are known. */
  public static final LogPolicy RETAIN_ALL =
      new LogPolicy(
          1 << 30, Long.MAX_VALUE, false, -1, -1, false, Long.MAX_VALUE, 0, Long.MAX_VALUE, 1);
}
