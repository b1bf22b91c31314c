package io.towline.simulator.fault;

import static java.util.Objects.requireNonNull;

import io.towline.raft.core.io.QuorumReplica;
import io.towline.simulator.engine.Machine;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.engine.SimulatedProcess;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.simulator.quorum.ReplicaHost;
import java.util.HashSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects faults at random times, and just after elections, where the narrow windows are. Each
 * fault ends by itself after a random time.
 */
public final class FaultInjector {
  private static final long MAX_DURATION_MS = 5000;
  private static final long HOUR_MS = 3_600_000;

  private final QuorumCluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final List<FaultKind> kinds;
  private final DiskFaults diskFaults;
  private final AdminActions adminActions;
  private final int meanIntervalMs;
  private boolean isStopped;

  private FaultInjector(QuorumCluster cluster, List<FaultKind> kinds, int meanIntervalMs) {
    this.cluster = cluster;
    this.kinds = kinds;
    this.meanIntervalMs = meanIntervalMs;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom();
    network = cluster.getNetwork();
    diskFaults = new DiskFaults(cluster, this::scheduleRestart);
    adminActions = new AdminActions(cluster, diskFaults);
  }

  /**
   * Starts to inject {@code kinds}.
   *
   * @param electionProbability the chance of a fault right after a node changes its epoch or vote
   */
  public static FaultInjector start(
      QuorumCluster cluster,
      List<FaultKind> kinds,
      int meanIntervalMs,
      double electionProbability) {
    var injector = new FaultInjector(cluster, kinds, meanIntervalMs);
    cluster.setExitListener(injector::handleExit);
    cluster.setElectionListener(node -> injector.handleElection(node, electionProbability));
    injector.scheduleNext();
    return injector;
  }

  /** Returns the operator, who knows whether the faults have exceeded what the quorum promises. */
  public RecoveryOperator getOperator() {
    return new RecoveryOperator(cluster, diskFaults.hasWipedMajority());
  }

  /** Ends every fault and starts every node. */
  public void stop() {
    isStopped = true;
    network.heal();
    diskFaults.stop();
    for (QuorumNode node : cluster.getNodes()) {
      ReplicaHost host = node.findHost();
      node.getMachine().stallDisk(0);
      if (host == null) {
        node.start();
      } else {
        host.getProcess().resume();
        host.submit(replica -> replica.setDeliveryPaused(false));
      }
    }
  }

  private void scheduleNext() {
    scheduler.scheduleMs(
        random.nextInt(2 * meanIntervalMs),
        () -> {
          if (!isStopped) {
            QuorumNode leader = cluster.findLeader();
            boolean isOnLeader = leader != null && random.nextInt(3) == 0;
            injectOn(isOnLeader ? requireNonNull(leader) : pickNode());
            scheduleNext();
          }
        });
  }

  private void handleElection(QuorumNode node, double probability) {
    if (node.isController() && random.nextDouble() < probability) {
      scheduler.scheduleUs(scheduler.drawLogUniform(50, 30_000), () -> injectOn(node));
    }
  }

  private void handleExit(QuorumNode node) {
    // After a failed sync the page cache can hold bytes that the device lacks.
    if (random.nextBoolean()) {
      diskFaults.losePower(node);
    }
    scheduleRestart(node);
  }

  private void injectOn(QuorumNode node) {
    tryInject(scheduler.pickRandom(kinds), node);
  }

  /** Injects {@code kind}, and returns false if it does not apply to this node or cluster now. */
  boolean tryInject(FaultKind kind, QuorumNode node) {
    ReplicaHost host = node.findHost();
    if (isStopped || host == null || diskFaults.isReserved(node) || !inject(kind, node, host)) {
      return false;
    }
    scheduler.countEvent(kind.name());
    scheduler.trace(() -> "fault " + kind + " on " + node.getId());
    return true;
  }

  boolean isStopped() {
    return isStopped;
  }

  DiskFaults getDiskFaults() {
    return diskFaults;
  }

  private boolean inject(FaultKind kind, QuorumNode node, ReplicaHost host) {
    Machine machine = node.getMachine();
    SimulatedProcess process = host.getProcess();
    switch (kind) {
      case KILL -> crash(node, QuorumNode::kill);
      case POWER_LOSS -> crash(node, diskFaults::losePower);
      case POWER_LOSS_ON_ALL -> cluster.getNodes().forEach(n -> crash(n, diskFaults::losePower));
      case REBOOT_OF_SEVERAL ->
          cluster.getNodes().stream()
              .filter(_ -> random.nextBoolean())
              .forEach(rebooted -> crash(rebooted, diskFaults::losePower));
      case CLEAN_SHUTDOWN -> host.submit(QuorumReplica::beginShutdown);
      case CRASH_DURING_WRITE -> machine.getDisk().failAfterOperations(random.nextInt(12));
      case PAUSE -> {
        process.pause();
        scheduleEnd(process::resume);
      }
      case PARTITION, ONE_WAY_PARTITION, SINGLE_LINK_FAILURE -> {
        SimulatedNetwork.BlockRule blockRule = blockLinks(kind, node.getId());
        scheduleEnd(() -> network.unblock(blockRule));
      }
      case MESSAGE_LOSS -> {
        double probability = random.nextDouble(0.3);
        network.setLossProbability(_ -> probability);
        scheduleEnd(() -> network.setLossProbability(_ -> 0));
      }
      case DELAY_SPIKES -> {
        network.setSpikeProbability(random.nextDouble(0.5));
        scheduleEnd(() -> network.setSpikeProbability(0));
      }
      case CONNECTION_RESET -> process.resetConnections();
      case DISK_STALL -> machine.stallDisk(drawDurationMs());
      case SLOW_STATE_MACHINE -> {
        host.submit(replica -> replica.setDeliveryPaused(true));
        scheduleEnd(() -> host.submit(replica -> replica.setDeliveryPaused(false)));
      }
      case WALL_CLOCK_JUMP -> machine.shiftWallClock(random.nextLong(-HOUR_MS, HOUR_MS));
      case LEADER_TRANSFER -> {
        return adminActions.transferLeadership();
      }
      case VOTER_CHANGE -> {
        return adminActions.changeVoters();
      }
      default -> {
        return diskFaults.inject(kind, node, host);
      }
    }
    return true;
  }

  private SimulatedNetwork.BlockRule blockLinks(FaultKind kind, int nodeId) {
    int otherId = pickNode().getId();
    var side = new HashSet<>(List.of(nodeId, random.nextBoolean() ? nodeId : otherId));
    if (kind == FaultKind.PARTITION) {
      return network.partition(side);
    }
    boolean isOutbound = random.nextBoolean();
    return network.block(message -> {
      int fromId = isOutbound ? message.sourceId() : message.destinationId();
      int toId = isOutbound ? message.destinationId() : message.sourceId();
      return kind == FaultKind.ONE_WAY_PARTITION
          ? side.contains(fromId) && !side.contains(toId)
          : fromId == nodeId && toId == otherId;
    });
  }

  private void crash(QuorumNode node, Consumer<QuorumNode> action) {
    action.accept(node);
    scheduleRestart(node);
  }

  private void scheduleRestart(QuorumNode node) {
    scheduleEnd(node::start);
  }

  private void scheduleEnd(Runnable action) {
    scheduler.scheduleMs(isStopped ? 1 : drawDurationMs(), action);
  }

  private long drawDurationMs() {
    return scheduler.drawLogUniform(random.nextBoolean() ? 1 : 200, MAX_DURATION_MS);
  }

  private QuorumNode pickNode() {
    return scheduler.pickRandom(cluster.getNodes());
  }
}
