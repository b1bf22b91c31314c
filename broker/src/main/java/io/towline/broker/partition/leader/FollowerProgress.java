package io.towline.broker.partition.leader;

import io.towline.broker.latency.LatencyProbe;
import io.towline.broker.partition.LogCopy;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.storage.log.PartitionLog;
import org.jspecify.annotations.Nullable;

/** What a leader knows about one follower in the current leader epoch. */
final class FollowerProgress {
  static final long UNKNOWN = -1;
  private static final long NEVER_MS = Long.MIN_VALUE / 2;

  /** How long the high watermark waits for a follower that has caught up but is outside the ISR. */
  private static final long JOIN_WINDOW_MS = 1_000;

  final int brokerId;
  final LatencyProbe probe;
  long brokerEpoch = UNKNOWN;
  long startOffset = UNKNOWN;

  /** The follower's last fetch offset. It has every record before that on disk. */
  long endOffset = UNKNOWN;

  /** The high watermark that the follower is known to have received. */
  long highWatermark = UNKNOWN;

  /** The latest time at which the follower had all that the leader had. */
  long caughtUpMs = NEVER_MS;

  /** The lowest offset at which this process of a stock follower was sent records. */
  long firstSentOffset = Long.MAX_VALUE;

  /**
   * Whether only the limit on pending rejoins has kept the follower out of the ISR in this
   * partition epoch. Its session then need not repeat its position.
   */
  boolean isRejoinQueued;

  final LogCopy copy = new LogCopy();

  /** The leader's count of imported compactions when {@code copy} started. */
  long copyImportCount;

  @Nullable LostRecordScan lostRecordScan;

  private long lastFetchMs = NEVER_MS;
  private long leaderEndAtLastFetch = Long.MAX_VALUE;

  FollowerProgress(int brokerId, LatencyProbe probe) {
    this.brokerId = brokerId;
    this.probe = probe;
  }

  void setBrokerEpoch(long epoch) {
    if (epoch != brokerEpoch) {
      probe.cancelWait();
      firstSentOffset = Long.MAX_VALUE;
    }
    brokerEpoch = epoch;
  }

  void recordFetch(long fetchOffset, long leaderEndOffset, long nowMs) {
    if (fetchOffset >= leaderEndOffset) {
      caughtUpMs = nowMs;
    } else if (fetchOffset >= leaderEndAtLastFetch) {
      caughtUpMs = Math.max(caughtUpMs, lastFetchMs);
    }
    endOffset = fetchOffset;
    probe.recordProgress(fetchOffset, nowMs);
    lastFetchMs = nowMs;
    leaderEndAtLastFetch = leaderEndOffset;
  }

  /** Must precede every read for this follower. See {@link LogCopy}. */
  void recordRead(FetchRequest.Partition position, int leaderEpoch, PartitionLog log) {
    if (position.fetchOffset() == position.logStartOffset()) {
      // A leader keeps the tombstones for a copy of any age, so it needs no start time.
      copy.start(leaderEpoch, /* nowMs= */ 0);
      copyImportCount = log.getSegments().getImportedCompactionCount();
    } else {
      copy.recordProgress(position.fetchOffset(), log.getHighWatermark());
    }
  }

  /** Returns the time of a member's last fetch, or of its entry into the ISR if that is later. */
  long getLastProgressMs() {
    return Math.max(lastFetchMs, caughtUpMs);
  }

  boolean hasCaughtUpRecently(long nowMs) {
    return nowMs - caughtUpMs <= JOIN_WINDOW_MS;
  }

  void resetCaughtUpTime() {
    caughtUpMs = NEVER_MS;
    lastFetchMs = NEVER_MS;
  }
}
