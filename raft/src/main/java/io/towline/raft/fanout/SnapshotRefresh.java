package io.towline.raft.fanout;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.raft.core.model.SnapshotFile;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Requests a new snapshot when many observers need one and much log follows the latest, or when one
 * observer would replay far more than a snapshot's size. See
 * journal/decisions/delivery/snapshot-serving.md. Thread-safe.
 */
final class SnapshotRefresh {
  /** This many observers get the latest snapshot at once, so a single restart never waits. */
  static final int IMMEDIATE_OFFER_COUNT = 8;

  /** Offers are counted over this period. A request that had no effect is repeated after it. */
  static final long PERIOD_MS = 2000;

  /** If no new snapshot appears in this time, as on a full disk, the log is served instead. */
  static final long MAX_WAIT_MS = 10_000;

  private static final long NOT_WAITING = Long.MIN_VALUE;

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

  @GuardedBy("this")
  private @Nullable SnapshotFile outdatedSnapshot;

  @GuardedBy("this")
  private long waitEndMs = NOT_WAITING;

  @GuardedBy("this")
  private long nextRequestMs;

  SnapshotRefresh(Runnable snapshotRequester) {
    this.snapshotRequester = snapshotRequester;
  }

  /**
   * Requests a successor of {@code latest}, which is far behind the log's end, and returns whether
   * an observer should wait for it.
   */
  synchronized boolean deferCatchUp(@Nullable SnapshotFile latest, long nowMs) {
    if (waitEndMs == NOT_WAITING || !Objects.equals(latest, outdatedSnapshot)) {
      outdatedSnapshot = latest;
      waitEndMs = nowMs + MAX_WAIT_MS;
      nextRequestMs = nowMs;
    }
    if (nowMs >= waitEndMs) {
      return false;
    }
    if (nowMs >= nextRequestMs) {
      nextRequestMs = nowMs + PERIOD_MS;
      snapshotRequester.run();
    }
    return true;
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
