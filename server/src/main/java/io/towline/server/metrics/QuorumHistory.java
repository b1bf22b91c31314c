package io.towline.server.metrics;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.raft.LatencyListener;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/** What a node has seen of the quorum lately: latencies and elections. Thread-safe. */
public final class QuorumHistory implements LatencyListener {
  private static final int MAX_ELECTIONS = 20;

  /** A shorter loss of contact with a leader that keeps its epoch is not listed. */
  private static final long MIN_OUTAGE_MS = 2_000;

  /**
   * A leader that this node reached after an election or an outage. The first one after start-up
   * may have been elected long before, so it is not listed.
   *
   * @param durationMs how long this node saw no commit before. An idle leader commits every {@code
   *     metadata.max.idle.interval.ms}, and a paused node also counts its own pause.
   * @param electionMs the part of that time in which the node knew that it had no leader
   */
  public record Election(
      long timestampMs, int epoch, int leaderId, long durationMs, long electionMs) {}

  private final RecentLatencies commits = new RecentLatencies();
  private final RecentLatencies syncs = new RecentLatencies();

  @GuardedBy("this")
  private final ArrayDeque<Election> elections = new ArrayDeque<>();

  private final LongSupplier nanoClock;

  @GuardedBy("this")
  private OptionalLong leaderLossNanos = OptionalLong.empty();

  @GuardedBy("this")
  private long lastCommitNanos;

  @GuardedBy("this")
  private int lastLeaderEpoch = -1;

  public QuorumHistory(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  @Override
  public void recordCommit(long nanos) {
    commits.record(nanos);
  }

  @Override
  public void recordSync(long nanos) {
    syncs.record(nanos);
  }

  @Override
  public synchronized void recordLeader(int leaderId, int epoch, long idleNanos) {
    long nowNanos = nanoClock.getAsLong();
    // The outage began when commits stopped, which is before a timeout detects it.
    if (leaderLossNanos.isEmpty()) {
      leaderLossNanos = OptionalLong.of(nowNanos);
      lastCommitNanos = nowNanos - idleNanos;
    }
    if (leaderId < 0) {
      return;
    }
    long durationMs = Duration.ofNanos(nowNanos - lastCommitNanos).toMillis();
    long electionMs = Duration.ofNanos(nowNanos - leaderLossNanos.getAsLong()).toMillis();
    if (lastLeaderEpoch >= 0 && (lastLeaderEpoch != epoch || durationMs >= MIN_OUTAGE_MS)) {
      elections.addFirst(
          new Election(System.currentTimeMillis(), epoch, leaderId, durationMs, electionMs));
      if (elections.size() > MAX_ELECTIONS) {
        elections.removeLast();
      }
    }
    lastLeaderEpoch = epoch;
    leaderLossNanos = OptionalLong.empty();
  }

  /** Returns the time since the last commit while this node has lost its leader, or else -1. */
  public synchronized long getOutageMs() {
    return leaderLossNanos.isEmpty()
        ? -1
        : Duration.ofNanos(nanoClock.getAsLong() - lastCommitNanos).toMillis();
  }

  /** Returns the latest elections, newest first. */
  public synchronized List<Election> getElections() {
    return List.copyOf(elections);
  }

  public Histogram getCommitLatenciesNanos() {
    return commits.getHistogram();
  }

  public Histogram getSyncLatenciesNanos() {
    return syncs.getHistogram();
  }

  /** Drops the oldest latencies. */
  public void startInterval() {
    commits.startInterval();
    syncs.startInterval();
  }
}
