package io.towline.simulator.quorum;

import io.towline.raft.core.model.RoleName;
import io.towline.simulator.engine.Scheduler;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Appends to every node that believes it leads, and makes random nodes write snapshots. */
public final class Workload {
  private static final int MAX_BURST_COUNT = 3;

  private final QuorumCluster cluster;
  private final Scheduler scheduler;
  private final int meanIntervalMs;
  private final double snapshotProbability;
  private long maxUncommittedCount = Long.MAX_VALUE;
  private boolean isStopped;

  private Workload(QuorumCluster cluster, int meanIntervalMs, double snapshotProbability) {
    this.cluster = cluster;
    this.meanIntervalMs = meanIntervalMs;
    this.snapshotProbability = snapshotProbability;
    scheduler = cluster.getScheduler();
  }

  /** Starts a workload on a cluster that runs {@link DigestStateMachine}. */
  public static Workload start(
      QuorumCluster cluster, int meanIntervalMs, double snapshotProbability) {
    var workload = new Workload(cluster, meanIntervalMs, snapshotProbability);
    workload.runRound();
    return workload;
  }

  /** Skips a leader that has more uncommitted records than this, as the controller's limit does. */
  public void setMaxUncommittedCount(long maxUncommittedCount) {
    this.maxUncommittedCount = maxUncommittedCount;
  }

  public void stop() {
    isStopped = true;
  }

  /** Appends a burst of batches on {@code node}, if it runs and believes that it leads. */
  public void appendBurst(QuorumNode node) {
    RandomGenerator random = scheduler.getRandom();
    for (int count = random.nextInt(MAX_BURST_COUNT); count >= 0; count--) {
      findStateMachine(node).ifPresent(machine -> machine.appendBatch(random.nextInt(1, 4)));
    }
  }

  private void runRound() {
    if (isStopped) {
      return;
    }
    long commitOffset = cluster.getChecker().getCommitOffset();
    for (QuorumNode node : cluster.getNodes()) {
      if (node.hasView(
          view ->
              view.role() == RoleName.LEADER
                  && view.log().endOffset() - commitOffset <= maxUncommittedCount)) {
        appendBurst(node);
      }
    }
    if (scheduler.getRandom().nextDouble() < snapshotProbability) {
      findStateMachine(scheduler.pickRandom(cluster.getNodes()))
          .ifPresent(DigestStateMachine::writeSnapshot);
    }
    long maxDelayUs = 2L * meanIntervalMs * Scheduler.MICROS_PER_MS;
    scheduler.scheduleUs(scheduler.getRandom().nextLong(maxDelayUs), this::runRound);
  }

  private static Optional<DigestStateMachine> findStateMachine(QuorumNode node) {
    return Optional.ofNullable(node.findHost())
        .filter(host -> !host.getProcess().isPaused())
        .map(DigestStateMachine::get);
  }
}
