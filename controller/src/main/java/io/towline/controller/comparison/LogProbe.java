package io.towline.controller.comparison;

import static java.util.Objects.requireNonNull;

import io.towline.metadata.Broker;
import io.towline.metadata.PartitionKey;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.MatchedEpoch;
import io.towline.raft.LogPosition;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What one broker process has reported about its log of one partition in one leaderless epoch, in
 * which that log neither grows nor is truncated.
 *
 * <p>A Fetch beyond the log's end reports where {@code lastFetchedEpoch} ends. A Towline broker
 * answers for any epoch. A stock broker refuses an epoch above its last, so the probe searches for
 * that, and asks ListOffsets if the log has no epoch at all.
 */
final class LogProbe {
  /** The epoch of a log, or of a prefix of it, that has no record. */
  static final int NO_EPOCH = -1;

  /** The last epoch is usually just below the leaderless one, so bisection starts after these. */
  private static final int LINEAR_STEP_COUNT = 3;

  final PartitionKey key;
  final String topicName;
  final int leaderEpoch;
  final int brokerId;
  final long brokerEpoch;

  /** Whether the broker syncs what it replicates, which stock does not. */
  final boolean isDurable;

  /** Whether a {@link BrokerQueue} holds this probe or has sent it. */
  boolean isQueued;

  /** Whether the partition or the broker has changed, so that no answer is needed. */
  boolean isCancelled;

  /** Whether segments before the log's last one were deleted by hand. */
  boolean lacksSegments;

  long startOffset;

  /** The epoch of the last record of an emptied log, if a Towline broker knows it. */
  int deletedEpoch = NO_EPOCH;

  /** Unknown if the broker is stock or of release 0.4.0 or earlier. */
  MatchedEpoch matchedEpoch = MatchedEpoch.UNKNOWN;

  /** An upper bound of the last leader epoch in which the replica was in the ISR. */
  int lastIsrEpoch = Integer.MAX_VALUE;

  /** The highest epoch that the broker has not refused. */
  private int maxEpoch;

  private int answeredEpoch = NO_EPOCH;
  private @Nullable LogPosition answeredEnd;
  private long highWatermark;
  private int requestedPrefixEpoch = NO_EPOCH;
  private Map<Integer, LogPosition> prefixEnds = Map.of();

  LogProbe(PartitionKey key, String topicName, int leaderEpoch, Broker broker) {
    this.key = key;
    this.topicName = topicName;
    this.leaderEpoch = leaderEpoch;
    brokerId = broker.id();
    brokerEpoch = broker.epoch();
    isDurable = IncarnationIds.isFromTowline(broker.incarnationId());
    maxEpoch = Math.max(0, leaderEpoch - 1);
  }

  boolean isEndKnown() {
    return answeredEnd != null && answeredEpoch == maxEpoch;
  }

  LogPosition getEnd() {
    return requireNonNull(answeredEnd);
  }

  /** Returns an offset below which the log's records are known to be committed. */
  long getHighWatermark() {
    // Only committed records are deleted.
    return getEnd().epoch() == NO_EPOCH ? getEnd().endOffset() : highWatermark;
  }

  /** Returns the end of the records up to {@code epoch}, or null after requesting it. */
  @Nullable LogPosition requestPrefixEnd(int epoch) {
    LogPosition end = prefixEnds.get(epoch);
    if (end == null && requestedPrefixEpoch == NO_EPOCH) {
      requestedPrefixEpoch = epoch;
    }
    return end;
  }

  boolean needsAnswer() {
    return !isCancelled && (!isEndKnown() || requestedPrefixEpoch != NO_EPOCH);
  }

  /** Returns the epoch to ask for, or {@code NO_EPOCH} to ask for the end offset. */
  int getQueryEpoch() {
    if (isEndKnown()) {
      return requestedPrefixEpoch;
    }
    return leaderEpoch - maxEpoch <= LINEAR_STEP_COUNT
        ? maxEpoch
        : maxEpoch - (maxEpoch - answeredEpoch) / 2;
  }

  /** Records the answer to {@link #getQueryEpoch}. */
  void recordEnd(LogPosition end, long reportedHighWatermark) {
    highWatermark = Math.max(highWatermark, reportedHighWatermark);
    if (isEndKnown()) {
      prefixEnds = new HashMap<>(prefixEnds);
      prefixEnds.put(requestedPrefixEpoch, end);
      requestedPrefixEpoch = NO_EPOCH;
    } else {
      answeredEpoch = getQueryEpoch();
      answeredEnd = end;
    }
  }

  /** Records that the log's last epoch is below {@link #getQueryEpoch}. */
  void recordMissingEpoch() {
    maxEpoch = getQueryEpoch() - 1;
  }
}
