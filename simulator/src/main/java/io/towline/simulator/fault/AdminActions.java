package io.towline.simulator.fault;

import io.towline.protocol.Request;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.raft.core.io.QuorumReplica;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.Voter;
import io.towline.simulator.quorum.AdminRequests;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;

/** What an operator does to a running quorum. */
final class AdminActions {
  private final QuorumCluster cluster;
  private final DiskFaults diskFaults;

  AdminActions(QuorumCluster cluster, DiskFaults diskFaults) {
    this.cluster = cluster;
    this.diskFaults = diskFaults;
  }

  boolean transferLeadership() {
    QuorumNode leader = cluster.findLeader();
    if (leader == null) {
      return false;
    }
    QuorumView view = leader.getView();
    Voter successor = cluster.getScheduler().pickRandom(view.voterSet().voters());
    cluster.sendRequest(
        leader, AdminRequests.buildTransfer(view.epoch(), successor.nodeId()), _ -> {});
    return true;
  }

  /** Upgrades a static quorum; otherwise requests two changes at once, of which one must wait. */
  boolean changeVoters() {
    QuorumNode leader = cluster.findLeader();
    if (leader == null || cluster.getSpec().spareCount() == 0) {
      return false;
    }
    QuorumView view = leader.getView();
    if (view.voterHistory().kraftVersion() == 0) {
      if (diskFaults.isEveryNodeRepaired()) {
        leader.getHost().submit(replica -> upgrade(replica, view.epoch()));
      }
      return true;
    }
    // Removals leave 3 voters if the quorum began with as many, so that a disk can be lost.
    int removableCount = view.voterSet().size() - Math.min(3, cluster.getSpec().voters().size());
    for (int count = 0; count < 2; count++) {
      int nodeId =
          cluster.getScheduler().getRandom().nextInt(cluster.getSpec().getControllerCount()) + 1;
      QuorumNode node = cluster.getNode(nodeId);
      Voter listed = view.voterSet().find(nodeId);
      if (listed == null) {
        send(leader, AdminRequests.buildAddition(node));
      } else if (!listed.key().equals(node.getKey())
          || (diskFaults.isEveryNodeRepaired() && removableCount-- > 0)) {
        send(leader, AdminRequests.buildRemoval(listed.key()));
      }
    }
    return true;
  }

  private void upgrade(QuorumReplica replica, int epoch) {
    if (replica.upgradeKraftVersion(epoch, false) == null) {
      cluster.getScheduler().count("kraft.version upgraded");
    }
  }

  private void send(QuorumNode leader, Request<?> request) {
    cluster.sendRequest(
        leader,
        request,
        response -> {
          if (response instanceof AddRaftVoterResponse added && added.errorCode() == 0) {
            cluster.getScheduler().count("voter added");
          } else if (response instanceof RemoveRaftVoterResponse removed
              && removed.errorCode() == 0) {
            cluster.getScheduler().count("voter removed");
          }
        });
  }
}
