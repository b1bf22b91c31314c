package io.towline.server.metrics;

import io.towline.raft.LatencyListener;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.OptionalLong;
import org.HdrHistogram.Histogram;

/** What a node has seen of the quorum lately: latencies and elections. Thread-safe. */
public final class QuorumHistory implements LatencyListener {
  private static final int MAX_ELECTIONS = 20;

  /**
   * A leader that this node learned of.
   *
   * @param durationMs how long the node knew no leader before
   */
  public record Election(long timestampMs, int epoch, int leaderId, long durationMs) {}

  private final RecentLatencies commits = new RecentLatencies();
  private final RecentLatencies syncs = new RecentLatencies();
  private final ArrayDeque<Election> elections = new ArrayDeque<>();
  private OptionalLong leaderLossNanos = OptionalLong.of(System.nanoTime());

  @Override
  public void recordCommit(long nanos) {
    commits.record(nanos);
  }

  @Override
  public void recordSync(long nanos) {
    syncs.record(nanos);
  }

  public synchronized void recordLeader(int leaderId, int epoch) {
    long nowNanos = System.nanoTime();
    if (leaderId < 0) {
      leaderLossNanos = OptionalLong.of(leaderLossNanos.orElse(nowNanos));
      return;
    }
    if (elections.isEmpty() || elections.getFirst().epoch() != epoch) {
      elections.addFirst(
          new Election(
              System.currentTimeMillis(),
              epoch,
              leaderId,
              Duration.ofNanos(nowNanos - leaderLossNanos.orElse(nowNanos)).toMillis()));
      if (elections.size() > MAX_ELECTIONS) {
        elections.removeLast();
      }
    }
    leaderLossNanos = OptionalLong.empty();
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
