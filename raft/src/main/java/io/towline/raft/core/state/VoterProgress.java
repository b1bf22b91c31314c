package io.towline.raft.core.state;

import io.towline.raft.core.model.ReplicaKey;
import io.towline.raft.core.model.ReplicaProgress;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one other voter. */
public final class VoterProgress {
  private final FetchSequence fetchSequence = new FetchSequence();
  private ReplicaProgress progress;
  private long matchOffset = -1;
  private long lastContactMs;

  /** Unlike {@link #lastContactMs}, on the host's clock, which also runs during a pause. */
  private long lastContactMonotonicMs = Long.MIN_VALUE / 2;

  private long nextAnnouncementMs;
  private long nextFetchDueMs = Long.MAX_VALUE;
  private long lastLateFetchMs = -Long.MAX_VALUE;
  private @Nullable ReplicaKey senderKey;
  private @Nullable ReplicaKey verifiedKey;
  private @Nullable ReplicaKey reportedKey;
  private long nextIdleResponseMs;

  VoterProgress(ReplicaKey key, long nowMs) {
    progress = ReplicaProgress.createUnknown(key);
    lastContactMs = nowMs;
  }

  public ReplicaKey getKey() {
    return progress.key();
  }

  public FetchSequence getFetchSequence() {
    return fetchSequence;
  }

  public ReplicaProgress getProgress() {
    return progress;
  }

  /** Returns the end of the leader's records that are durable on the voter, or -1. */
  public long getMatchOffset() {
    return matchOffset;
  }

  public long getLastContactMs() {
    return lastContactMs;
  }

  long getLastContactMonotonicMs() {
    return lastContactMonotonicMs;
  }

  public boolean hasFetched() {
    return senderKey != null;
  }

  /** Returns whether the voter's last request came from the directory {@code key}. */
  public boolean isLastSender(ReplicaKey key) {
    return key.equals(senderKey);
  }

  /** Returns whether a request under {@code key} comes from this voter, and not from a broker. */
  public boolean isVerified(ReplicaKey key) {
    return key.equals(getKey()) || key.equals(verifiedKey);
  }

  /** Records that the address of this static voter has confirmed the directory {@code key}. */
  public void setVerifiedKey(ReplicaKey key) {
    verifiedKey = key;
  }

  public boolean isReported(ReplicaKey key) {
    return key.equals(reportedKey);
  }

  /** Records an UpdateRaftVoter of this static voter from the directory {@code key}. */
  public void setReportedKey(ReplicaKey key) {
    reportedKey = key;
  }

  /** Forgets the confirmation and the report of {@code key}. */
  public void revokeVerification(ReplicaKey key) {
    if (key.equals(reportedKey)) {
      reportedKey = null;
    }
    if (key.equals(verifiedKey)) {
      verifiedKey = null;
    }
  }

  public void recordContact(
      ReplicaKey senderKey, long nowMs, long monotonicMs, long nextAnnouncementMs) {
    lastContactMonotonicMs = monotonicMs;
    this.senderKey = senderKey;
    lastContactMs = nowMs;
    this.nextAnnouncementMs = nextAnnouncementMs;
    if (nowMs >= nextFetchDueMs) {
      lastLateFetchMs = nowMs;
    }
    nextFetchDueMs = Long.MAX_VALUE;
  }

  /** Sets the time from which the Fetch that follows a response counts as late. */
  public void setNextFetchDueMs(long nextFetchDueMs) {
    this.nextFetchDueMs = nextFetchDueMs;
  }

  long getLastLateFetchMs() {
    return lastLateFetchMs;
  }

  public void recordValidFetch(long fetchOffset, long leaderEndOffset, long wallClockMs) {
    matchOffset = fetchOffset;
    progress = progress.withFetch(fetchOffset, leaderEndOffset, wallClockMs);
  }

  /** Forgets an acknowledgement that a Fetch from outside the leader's log contradicts. */
  public void recordInvalidFetch() {
    matchOffset = -1;
  }

  /** Returns when BeginQuorumEpoch is due. */
  public long getNextAnnouncementMs() {
    return nextAnnouncementMs;
  }

  public void setNextAnnouncementMs(long nextAnnouncementMs) {
    this.nextAnnouncementMs = nextAnnouncementMs;
  }

  /** Returns when the voter must next get a response without records or a new high watermark. */
  public long getNextIdleResponseMs() {
    return nextIdleResponseMs;
  }

  public void setNextIdleResponseMs(long nextIdleResponseMs) {
    this.nextIdleResponseMs = nextIdleResponseMs;
  }
}
