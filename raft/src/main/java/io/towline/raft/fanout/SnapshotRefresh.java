package io.towline.raft.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.raft.core.model.SnapshotFile;
import org.jspecify.annotations.Nullable;

/**
 * Requests a new snapshot when many observers need one and much log follows the latest. One write
 * then saves sending that log to each of them. See journal/decisions/delivery/snapshot-serving.md.
 * Thread-safe.
 */
final class SnapshotRefresh {
  /** This many observers get the latest snapshot at once, so a single restart never waits. */
  static final int IMMEDIATE_OFFER_COUNT = 8;

  /** Offers are counted over this period. A request that had no effect is repeated after it. */
  static final long PERIOD_MS = 2000;

  /** Bounds the bytes that requested snapshots write, at this multiple of the log's. */
  private static final int MAX_SNAPSHOT_TO_LOG_RATIO = 4;

  private static final long MIN_LOG_BYTES = 1 << 20;

  private final Runnable snapshotRequester;

  @GuardedBy("this")
  private @Nullable SnapshotFile countedSnapshot;

  @GuardedBy("this")
  private long periodEndMs;

  @GuardedBy("this")
  private int offerCount;

  SnapshotRefresh(Runnable snapshotRequester) {
    this.snapshotRequester = snapshotRequester;
  }

  /**
   * Returns whether an observer that is about to be offered {@code latest} should wait for a newer
   * snapshot, which has then been requested.
   *
   * @param logBytes the size of the committed log after {@code latest}
   */
  synchronized boolean deferOffer(SnapshotFile latest, long logBytes, long nowMs) {
    if (logBytes < Math.max(MIN_LOG_BYTES, latest.sizeBytes() / MAX_SNAPSHOT_TO_LOG_RATIO)) {
      return false;
    }
    if (!latest.equals(countedSnapshot) || nowMs >= periodEndMs) {
      countedSnapshot = latest;
      periodEndMs = nowMs + PERIOD_MS;
      offerCount = 0;
    }
    if (offerCount++ == IMMEDIATE_OFFER_COUNT) {
      snapshotRequester.run();
    }
    return offerCount > IMMEDIATE_OFFER_COUNT;
  }
}
