package io.towline.broker.partition.follower;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.storage.log.PartitionLog;

/**
 * Keeps a follower from counting toward a commit of one leader epoch before its {@link
 * MatchedEpoch} is durable. A leader counts the first fetch at a matching position, so a follower
 * with uncommitted records first asks where its last epoch ends, by a fetch beyond any log's end.
 * The replica's lock guards it.
 */
final class EpochMatch {
  private static final long QUERY_OFFSET = Long.MAX_VALUE;

  private final int leaderEpoch;

  /** The log's end at the latest answer, or -1. The leader's answer for it does not change. */
  private long answeredEndOffset = -1;

  private long leaderHighWatermark = -1;

  EpochMatch(int leaderEpoch) {
    this.leaderEpoch = leaderEpoch;
  }

  static boolean isQuery(FetchRequest.Partition position) {
    return position.fetchOffset() == QUERY_OFFSET;
  }

  /** Whether a fetch at the end of {@code log} must wait for the sync of its matched epoch. */
  boolean awaitsSync(PartitionLog log) {
    // An offset below the leader's high watermark commits nothing and joins no ISR.
    return !log.getMatchedEpoch().isDurable()
        && log.getEndOffset() > log.getHighWatermark()
        && log.getEndOffset() >= leaderHighWatermark;
  }

  /** Returns {@code endPosition}, or the query that must precede it. */
  FetchRequest.Partition choosePosition(PartitionLog log, FetchRequest.Partition endPosition) {
    boolean needsQuery =
        endPosition.lastFetchedEpoch() < leaderEpoch
            && endPosition.lastFetchedEpoch() >= 0
            && log.getHighWatermark() < endPosition.fetchOffset()
            && log.getMatchedEpoch().getValue().epoch() != leaderEpoch
            && endPosition.fetchOffset() != answeredEndOffset;
    return needsQuery
        ? new FetchRequest.Partition(
            endPosition.partition(),
            leaderEpoch,
            QUERY_OFFSET,
            endPosition.lastFetchedEpoch(),
            endPosition.logStartOffset(),
            endPosition.partitionMaxBytes(),
            endPosition.replicaDirectoryId(),
            endPosition.highWatermark())
        : endPosition;
  }

  /** If the log does not match, the leader refuses the fetch at its end, which truncates it. */
  FetchOutcome applyAnswer(
      PartitionLog log, FetchRequest.Partition query, FetchResponse.Partition response) {
    if (response.errorCode() != ErrorCode.NONE.code()) {
      return FetchOutcome.ofError(response.errorCode());
    }
    FetchResponse.DivergingEpoch leaderEnd = response.divergingEpoch();
    if (leaderEnd.endOffset() < 0
        || query.lastFetchedEpoch() != log.getEpochHistory().getLastEpoch()) {
      return new FetchOutcome.Unapplied("the response lacks the end of the log's last epoch");
    }
    answeredEndOffset = log.getEndOffset();
    leaderHighWatermark = response.highWatermark();
    // The leader cannot compare the records that it has deleted, and they are already committed.
    if (leaderEnd.epoch() == query.lastFetchedEpoch()
        && leaderEnd.endOffset() >= answeredEndOffset
        && response.logStartOffset() < answeredEndOffset) {
      log.getMatchedEpoch().saveValue(new MatchedEpoch(leaderEpoch, /* isLeader= */ false));
    }
    return FetchOutcome.APPLIED;
  }
}
