package io.towline.simulator.fault;

import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.VoterSet;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/** Follows the runbook for a lost majority, once the faults have stopped and every node runs. */
public final class RecoveryOperator {
  private static final int START_INTERVAL_MS = 5000;

  private final QuorumCluster cluster;
  private final boolean hasWipedMajority;
  private final List<QuorumNode> controllers;

  RecoveryOperator(QuorumCluster cluster, boolean hasWipedMajority) {
    this.cluster = cluster;
    this.hasWipedMajority = hasWipedMajority;
    controllers = cluster.getNodes().stream().filter(QuorumNode::isController).toList();
  }

  /**
   * Returns whether the quorum may be waiting for {@code towline quorum recover}: its healthy
   * voters are no majority, and a voter has lost its log or its directory. Intact disks must need
   * no operator.
   */
  public boolean isNeeded() {
    return cluster.findLeader() == null
        && controllers.stream()
            .map(QuorumNode::getView)
            .filter(view ->
                (view.voterHistory().kraftVersion() > 0 && hasVoterWithoutLog(view.voterSet()))
                    || suspectsLoss(view))
            .anyMatch(view -> lacksHealthyMajority(view.voterSet()));
  }

  /** Returns whether a wiped majority has left no controller with every committed record. */
  public boolean wouldLoseCommits() {
    return hasWipedMajority
        && !cluster.getChecker().holdsCommitPoint(findLatestLog().getView().log());
  }

  /** Stops the controllers, forces the recovery of the latest log, and starts that one first. */
  public void recoverQuorum() {
    cluster
        .getScheduler()
        .countEvent(
            hasWipedMajority ? "recovered from a wiped majority" : "recovered by an operator");
    QuorumNode chosen = findLatestLog();
    int highestEpoch =
        controllers.stream().mapToInt(node -> node.getView().epoch()).max().orElseThrow();
    boolean isDynamic = chosen.getView().voterHistory().kraftVersion() > 0;
    controllers.forEach(QuorumNode::kill);
    chosen.forceRecovery(highestEpoch, isDynamic);
    chosen.start();
    cluster.getScheduler().runFor(START_INTERVAL_MS);
    cluster.startAll();
  }

  /** A spare controller of a static quorum is no candidate, because it can win no election. */
  private QuorumNode findLatestLog() {
    return controllers.stream()
        .filter(node ->
            node.hasView(view ->
                view.voterHistory().kraftVersion() > 0 || view.voterSet().contains(node.getKey())))
        .max(Comparator.comparing(node -> node.getView().log().end()))
        .orElseThrow();
  }

  private boolean hasVoterWithoutLog(VoterSet voterSet) {
    return voterSet.listIds().stream()
        .map(cluster::getNode)
        .anyMatch(node ->
            !voterSet.contains(node.getKey())
                || (node.getView().recoveryPhase().isRecovering()
                    && !node.getView().canReportLog()));
  }

  private boolean lacksHealthyMajority(VoterSet voterSet) {
    long unhealthyCount =
        voterSet.voters().stream()
            .filter(voter -> {
              QuorumNode node = cluster.getNode(voter.nodeId());
              return node.getView().recoveryPhase().isRecovering()
                  || !voterSet.contains(node.getKey());
            })
            .count();
    return unhealthyCount > 0 && voterSet.size() - unhealthyCount < voterSet.getMajoritySize();
  }

  private static boolean suspectsLoss(QuorumView view) {
    String status = Objects.toString(view.recoveryStatus(), "");
    return status.contains("has lost data") || status.contains("may be lost");
  }
}
