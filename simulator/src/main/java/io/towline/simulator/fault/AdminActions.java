package io.towline.simulator.fault;

import io.towline.protocol.Api;
import io.towline.protocol.Request;
import io.towline.protocol.message.quorum.AddRaftVoterResponse;
import io.towline.protocol.message.quorum.RemoveRaftVoterResponse;
import io.towline.raft.core.io.DirectRequest;
import io.towline.raft.core.io.InboundRequest;
import io.towline.raft.core.io.QuorumReplica;
import io.towline.raft.core.model.QuorumView;
import io.towline.raft.core.model.Voter;
import io.towline.simulator.quorum.AdminRequests;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.simulator.quorum.ReplicaHost;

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
    ReplicaHost host = leader.getHost();
    for (int count = 0; count < 2; count++) {
      host.submit(replica -> changeVoter(replica, host.getView()));
    }
    return true;
  }

  /** Decides on the leader's own thread, so that no delayed removal shrinks the set too far. */
  private void changeVoter(QuorumReplica replica, QuorumView view) {
    int controllerCount = cluster.getSpec().getControllerCount();
    QuorumNode node =
        cluster.getNode(cluster.getScheduler().getRandom().nextInt(controllerCount) + 1);
    Voter listed = view.voterSet().find(node.getId());
    if (view.voterHistory().kraftVersion() == 0) {
      if (diskFaults.isEveryNodeRepaired()) {
        upgradeKraftVersion(replica, view.epoch());
      }
    } else if (listed == null) {
      replica.handleRequest(createInbound(AdminRequests.buildAddition(node)));
    } else if (!listed.key().equals(node.getKey())
        || (diskFaults.isEveryNodeRepaired()
            && view.voterSet().size() > diskFaults.getMinVoterCount())) {
      replica.handleRequest(createInbound(AdminRequests.buildRemoval(listed.key())));
    }
  }

  private void upgradeKraftVersion(QuorumReplica replica, int epoch) {
    if (!replica.upgradeKraftVersion(epoch, false).isCompletedExceptionally()) {
      cluster.getScheduler().countEvent("kraft.version upgraded");
    }
  }

  private InboundRequest createInbound(Request<?> request) {
    return new DirectRequest(
        request,
        Api.forRequest(request).maxVersion(),
        QuorumCluster.LISTENER_NAME,
        response -> {
          if (response instanceof AddRaftVoterResponse added && added.errorCode() == 0) {
            cluster.getScheduler().countEvent("voter added");
          } else if (response instanceof RemoveRaftVoterResponse removed
              && removed.errorCode() == 0) {
            cluster.getScheduler().countEvent("voter removed");
          }
        });
  }
}
