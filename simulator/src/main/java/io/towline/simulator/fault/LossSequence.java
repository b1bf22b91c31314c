package io.towline.simulator.fault;

import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.engine.SimulatedNetwork;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Repeats the steps that leave a committed record on as few disks as possible, with random delays,
 * omissions and swaps. Independent faults form such a history about once in a million runs.
 */
final class LossSequence {
  private static final int POLL_INTERVAL_MS = 50;
  private static final int STALL_STEP_COUNT = 4;

  private final QuorumCluster cluster;
  private final FaultInjector faults;
  private final DiskLosses losses;
  private final SlowLinks links;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Deque<SimulatedNetwork.BlockRule> blockRules = new ArrayDeque<>();
  private final long maxStepMs;
  private boolean isLeaderStalled;

  LossSequence(QuorumCluster cluster, FaultInjector faults, DiskLosses losses, SlowLinks links) {
    this.cluster = cluster;
    this.faults = faults;
    this.losses = losses;
    this.links = links;
    scheduler = cluster.getScheduler();
    random = scheduler.getRandom();
    maxStepMs = scheduler.drawLogUniform(300, 1500);
  }

  /** Runs one sequence on the next leader, and then starts again. */
  void start() {
    if (faults.isStopped()) {
      return;
    }
    QuorumNode leader = cluster.findLeader();
    if (leader == null) {
      scheduler.scheduleMs(POLL_INTERVAL_MS, this::start);
      return;
    }
    var steps =
        new ArrayList<Consumer<QuorumNode>>(
            List.of(
                this::disconnectFollowers,
                this::damageBestFollower,
                _ -> reconnectFollower(),
                this::blockBestFollower,
                this::removeLeader));
    if (random.nextInt(3) == 0) {
      Collections.swap(steps, random.nextInt(steps.size()), random.nextInt(steps.size()));
    }
    if (random.nextInt(3) == 0) {
      steps.add(random.nextInt(steps.size() + 1), scheduler.pickRandom(steps));
    }
    steps.removeIf(_ -> random.nextInt(12) == 0);
    runSteps(leader, steps);
  }

  private void runSteps(QuorumNode leader, List<Consumer<QuorumNode>> steps) {
    if (faults.isStopped()) {
      return;
    }
    if (!steps.isEmpty()) {
      steps.removeFirst().accept(leader);
    } else if (!blockRules.isEmpty()) {
      reconnectFollower();
    } else {
      start();
      return;
    }
    long delayUs = maxStepMs * Scheduler.MICROS_PER_MS;
    scheduler.scheduleUs(
        random.nextInt(4) == 0 ? scheduler.drawLogUniform(100, delayUs) : random.nextLong(delayUs),
        () -> runSteps(leader, steps));
  }

  /** Leaves the leader a bare majority of disks, or one fewer. Its own may be stalled. */
  private void disconnectFollowers(QuorumNode leader) {
    List<QuorumNode> followers = listFollowers(leader);
    int unavailableCount = followers.size() / 2 + (random.nextInt(4) == 0 ? 0 : 1);
    isLeaderStalled = random.nextBoolean();
    if (isLeaderStalled) {
      scheduler.trace(() -> leader.getId() + ": disk stall");
      leader.getMachine().stallDisk(STALL_STEP_COUNT * maxStepMs);
      unavailableCount--;
    }
    followers
        .subList(0, Math.max(0, unavailableCount))
        .forEach(follower -> disconnect(leader, follower));
  }

  private void damageBestFollower(QuorumNode leader) {
    QuorumNode follower = findBestFollower(leader);
    if (losses.tryInject(follower, "disk lost on the best follower") && random.nextInt(4) > 0) {
      disconnect(leader, follower);
    }
  }

  private void reconnectFollower() {
    if (!blockRules.isEmpty()) {
      scheduler.trace(() -> "reconnect the follower that was disconnected first");
      cluster.getNetwork().unblock(blockRules.remove());
    }
  }

  private void removeLeader(QuorumNode leader) {
    // A power loss takes the records that a stalled disk has not synced.
    if (!isLeaderStalled && losses.tryInject(leader, "disk lost on the leader")) {
      return;
    }
    if (random.nextInt(8) == 0) {
      faults.tryInject(FaultKind.PAUSE, leader);
    } else if (faults.tryInject(FaultKind.POWER_LOSS, leader)) {
      losses.scheduleRestart(leader);
    }
  }

  /** Gives the shorter logs a chance to win the election. */
  private void blockBestFollower(QuorumNode leader) {
    QuorumNode follower = findBestFollower(leader);
    if (random.nextInt(4) == 0) {
      links.blockLinks(follower);
    } else {
      links.blockVoteRequests(follower);
    }
  }

  private void disconnect(QuorumNode leader, QuorumNode follower) {
    blockRules.add(links.blockLink(leader, follower));
  }

  /** Returns a controller with the latest log, other than {@code leader}. */
  private QuorumNode findBestFollower(QuorumNode leader) {
    return Collections.max(listFollowers(leader), QuorumNode.LOG_END_ORDER);
  }

  /** Returns the other voters in a random order, or all other controllers if it knows none. */
  private List<QuorumNode> listFollowers(QuorumNode leader) {
    var followers = new ArrayList<>(cluster.getNodes());
    followers.removeIf(node ->
        node.equals(leader)
            || !node.isController()
            || leader.hasView(
                view -> view.voterSet().size() > 1 && view.voterSet().find(node.getId()) == null));
    Collections.shuffle(followers, random);
    return followers;
  }
}
