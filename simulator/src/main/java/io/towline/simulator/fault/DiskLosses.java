package io.towline.simulator.fault;

import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import java.util.List;
import java.util.stream.Stream;

/**
 * Makes voters lose data when that is most likely to break a promise, and restarts them quickly.
 * The limits of {@link DiskFaults} still apply.
 */
public final class DiskLosses {
  private static final List<FaultKind> LOSS_KINDS =
      List.of(
          FaultKind.WIPED_DISK,
          FaultKind.WIPED_DISK,
          FaultKind.RESTORED_DISK,
          FaultKind.RESTORED_VOLUME,
          FaultKind.TRUNCATED_FILE,
          FaultKind.BIT_FLIP,
          FaultKind.LOST_WITNESS);

  private final QuorumCluster cluster;
  private final FaultInjector faults;
  private final Scheduler scheduler;
  private final List<FaultKind> kinds;
  private final long maxDowntimeMs;

  private DiskLosses(QuorumCluster cluster, FaultInjector faults) {
    this.cluster = cluster;
    this.faults = faults;
    scheduler = cluster.getScheduler();
    kinds = Stream.generate(this::drawKind).limit(3).toList();
    maxDowntimeMs = scheduler.drawLogUniform(5, 1000);
  }

  /** Adds sequences, triggers or both to {@code faults}, until that stops. */
  public static void start(QuorumCluster cluster, FaultInjector faults) {
    var losses = new DiskLosses(cluster, faults);
    var links = new SlowLinks(cluster, faults);
    int mode = cluster.getScheduler().getRandom().nextInt(4);
    if (mode != 0) {
      new LossSequence(cluster, faults, losses, links).start();
    }
    if (mode <= 1) {
      new LossTriggers(cluster, faults, losses, links).start();
      links.start();
    }
  }

  /** Makes {@code node} lose data and counts {@code eventName}, unless it returns false. */
  boolean tryInject(QuorumNode node, String eventName) {
    // A voter set that cannot change needs no leader to confirm it.
    if (cluster.getSpec().spareCount() == 0) {
      faults.getDiskFaults().removeRecoveredNodes(cluster.getInitialVoters());
    }
    if (!faults.tryInject(scheduler.pickRandom(kinds), node)) {
      return false;
    }
    scheduler.countEvent(eventName);
    scheduleRestart(node);
    return true;
  }

  void scheduleRestart(QuorumNode node) {
    scheduler.scheduleMs(scheduler.drawLogUniform(1, maxDowntimeMs), node::start);
  }

  /** A wiped majority is rare, because nothing happens after it until the operator acts. */
  private FaultKind drawKind() {
    return scheduler.getRandom().nextInt(20) == 0
        ? FaultKind.MAJORITY_WIPED
        : scheduler.pickRandom(LOSS_KINDS);
  }
}
