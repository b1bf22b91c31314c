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

  /**
   * A working leader commits at least this often, with the default of {@code
   * metadata.max.idle.interval.ms}.
   */
  private static final long IDLE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  /** A leader without a majority resigns after this long, with the default fetch timeout. */
  private static final long MAX_DETECTION_NANOS = Duration.ofSeconds(3).toNanos();

  /** A shorter loss of contact with a leader that keeps its epoch is not listed. */
  private static final long MIN_OUTAGE_MS = 2_000;

  /**
   * A leader that this node reached after an election or an outage. The first one after start-up
   * may have been elected long before, so it is not listed.
   *
   * @param durationMs how long the node had no working leader before
   */
  public record Election(long timestampMs, int epoch, int leaderId, long durationMs) {}

  private final RecentLatencies commits = new RecentLatencies();
  private final RecentLatencies syncs = new RecentLatencies();

  @GuardedBy("this")
  private final ArrayDeque<Election> elections = new ArrayDeque<>();

  private final LongSupplier nanoClock;

  @GuardedBy("this")
  private OptionalLong leaderLossNanos = OptionalLong.empty();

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
    long lossNanos =
        leaderLossNanos.orElse(
            nowNanos - Math.clamp(idleNanos - IDLE_INTERVAL_NANOS, 0L, MAX_DETECTION_NANOS));
    if (leaderId < 0) {
      leaderLossNanos = OptionalLong.of(lossNanos);
      return;
    }
    long durationMs = Duration.ofNanos(nowNanos - lossNanos).toMillis();
    if (lastLeaderEpoch >= 0 && (lastLeaderEpoch != epoch || durationMs >= MIN_OUTAGE_MS)) {
      elections.addFirst(new Election(System.currentTimeMillis(), epoch, leaderId, durationMs));
      if (elections.size() > MAX_ELECTIONS) {
        elections.removeLast();
      }
    }
    lastLeaderEpoch = epoch;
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
