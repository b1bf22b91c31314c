package io.towline.raft.core.state;

import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.runtime.DiskQueue;
import io.towline.raft.core.runtime.ReplicaClock;
import java.util.random.RandomGenerator;

/**
 * Decides when a voter without a leader starts its next round of pre-votes, and when a round ends.
 * See journal/decisions/quorum/fast-failover.md.
 */
public final class ElectionTimer {
  /** The delay between voters of adjacent rank that notice a failure at the same time. */
  private static final int STAGGER_MS = 10;

  /** The time that another voter gets to complete an election that it has begun. */
  private static final int DEFERRAL_MS = 250;

  private static final int BACKOFF_BASE_MS = 50;
  private static final int MAX_BACKOFF_SHIFT = 10;

  /** A faster write leaves another voter enough of {@link #DEFERRAL_MS}. */
  public static final int SLOW_WRITE_MS = 100;

  /** The candidate and its voters write a vote and then a leader, and each write has two syncs. */
  private static final int WRITES_PER_ELECTION = 6;

  private final ReplicaClock clock;
  private final DiskQueue disk;
  private final RandomGenerator random;
  private final RaftConfig.Timeouts timeouts;
  private long deadlineMs;
  private long earliestStartMs;
  private int lostRoundCount;
  private boolean hasDeferred;

  ElectionTimer(
      ReplicaClock clock, DiskQueue disk, RandomGenerator random, RaftConfig.Timeouts timeouts) {
    this.clock = clock;
    this.disk = disk;
    this.random = random;
    this.timeouts = timeouts;
  }

  public boolean hasExpired() {
    return clock.hasExpired(deadlineMs);
  }

  /** Waits for a random election timeout, which nothing shortens, and returns its length. */
  public int startElectionTimeout() {
    int timeoutMs = random.nextInt(timeouts.electionMs(), 2 * timeouts.electionMs());
    deadlineMs = clock.getNowMs() + timeoutMs;
    earliestStartMs = deadlineMs;
    hasDeferred = false;
    return timeoutMs;
  }

  /** Starts an election timeout that is {@code extraMs} longer. */
  public void startExtendedElectionTimeout(long extraMs) {
    startElectionTimeout();
    deadlineMs += extraMs;
    earliestStartMs = deadlineMs;
  }

  /** Waits in proportion to {@code rank}, so that votes do not split. */
  public void startRanked(int rank) {
    deadlineMs = Math.max(earliestStartMs, clock.getNowMs() + (long) rank * STAGGER_MS);
  }

  /** Waits for the election of a preferred voter, and then in proportion to {@code rank}. */
  public void startDeferred(int rank) {
    earliestStartMs = clock.getNowMs() + getDeferralMs();
    deadlineMs = earliestStartMs + (long) rank * STAGGER_MS;
  }

  /** Waits for a random time that doubles with each lost round. */
  public void startBackoff() {
    int limitMs = BACKOFF_BASE_MS << Math.min(++lostRoundCount, MAX_BACKOFF_SHIFT);
    limitMs = Math.clamp(timeouts.electionBackoffMaxMs(), 2, limitMs);
    earliestStartMs = clock.getNowMs() + timeouts.retryBackoffMs();
    deadlineMs = clock.getNowMs() + random.nextInt(limitMs / 2, limitMs);
  }

  /**
   * Ends the current round soon: a denial suggests that silent voters will not complete a majority.
   */
  public void shortenRound() {
    deadlineMs = Math.min(deadlineMs, clock.getNowMs() + getDeferralMs());
  }

  /** Starts as soon as allowed, because this node's log is ahead of a campaigning voter's. */
  public void expediteElection() {
    deadlineMs = Math.min(deadlineMs, Math.max(earliestStartMs, clock.getNowMs()));
  }

  /**
   * Returns whether the node may still defer to another voter. It does so once between its own
   * rounds, so that a voter that campaigns without ever winning cannot prevent an election.
   */
  public boolean canDefer() {
    return !hasDeferred;
  }

  /** Defers to another voter's election, without shortening the current wait. */
  public void deferElection(int rank) {
    long previousDeadlineMs = deadlineMs;
    long previousEarliestMs = earliestStartMs;
    startDeferred(rank);
    deadlineMs = Math.max(deadlineMs, previousDeadlineMs);
    earliestStartMs = Math.max(earliestStartMs, previousEarliestMs);
    hasDeferred = true;
  }

  /** Forgets past rounds, because the quorum has a working leader. */
  public void reset() {
    earliestStartMs = 0;
    lostRoundCount = 0;
    hasDeferred = false;
  }

  /** Returns whether a slow write has ended less than one deferral ago. */
  public boolean isWithinSlowWriteDeferral() {
    return disk.getLastWriteMs() >= SLOW_WRITE_MS
        && clock.getNowMs() < disk.getLastWriteEndMs() + getDeferralMs();
  }

  /**
   * Returns how long an election's writes take if every disk is as slow as the local one; 0 if its
   * last write was fast.
   */
  public long getSlowWriteDelayMs() {
    long writeMs = disk.getLastWriteMs();
    return writeMs < SLOW_WRITE_MS
        ? 0
        : Math.min(WRITES_PER_ELECTION * writeMs, 2L * timeouts.requestMs());
  }

  private long getDeferralMs() {
    return Math.max(DEFERRAL_MS, getSlowWriteDelayMs());
  }

  void clearDeadline() {
    deadlineMs = 0;
    earliestStartMs = 0;
  }
}
