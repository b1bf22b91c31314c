package io.towline.simulator.cluster;

import io.towline.config.concurrent.ForwardingScheduler;
import io.towline.config.concurrent.Scheduler;
import io.towline.network.RequestSender;
import io.towline.node.QuorumLink;
import io.towline.raft.core.model.QuorumView;
import io.towline.simulator.quorum.ReplicaHost;
import java.net.InetSocketAddress;
import java.util.Optional;

/** A process's link to the leader that its own Raft node knows. */
record SimulatedLink(ReplicaHost host, Scheduler scheduler)
    implements QuorumLink, ForwardingScheduler {
  @Override
  public Optional<QuorumLink.Leader> findLeader() {
    if (!host.getNode().hasView(view -> view.leaderId() >= 0)) {
      return Optional.empty();
    }
    QuorumView view = host.getView();
    String hostName = host.getCluster().getNode(view.leaderId()).getMachine().getHostName();
    return Optional.of(
        new QuorumLink.Leader(
            view.leaderId(), view.epoch(), InetSocketAddress.createUnresolved(hostName, 0)));
  }

  @Override
  public boolean hasLeaderContact() {
    return host.getNode().hasView(view -> view.confirmedLeaderId() >= 0);
  }

  @Override
  public void addLeaderListener(Runnable listener) {
    host.addLeaderListener(() -> scheduler.execute(listener));
  }

  @Override
  public String getBrokerListenerName() {
    return SimulatedBroker.LISTENER_NAME;
  }

  @Override
  public RequestSender connectToBroker(InetSocketAddress address, String clientId) {
    return connect(address, clientId);
  }

  @Override
  public RequestSender connect(InetSocketAddress address, String clientId) {
    var connection =
        host.getCluster().getNetwork().connect(host.getProcess(), address.getHostString());
    connection.setClientId(clientId);
    return new SimulatedSender(connection, scheduler);
  }
}
