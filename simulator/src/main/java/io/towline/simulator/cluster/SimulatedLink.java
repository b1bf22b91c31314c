package io.towline.simulator.cluster;

import io.towline.network.RequestSender;
import io.towline.node.QuorumLink;
import io.towline.raft.core.model.QuorumView;
import io.towline.simulator.quorum.ReplicaHost;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;

/** A process's link to the leader that its own Raft node knows. */
record SimulatedLink(ReplicaHost host, ProcessThread thread) implements QuorumLink {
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
  public long getNowMs() {
    return thread.getNowMs();
  }

  @Override
  public void addLeaderListener(Runnable listener) {
    host.addLeaderListener(() -> thread.execute(listener));
  }

  @Override
  public RequestSender connect(InetSocketAddress address, String clientId) {
    var connection =
        host.getCluster().getNetwork().connect(host.getProcess(), address.getHostString());
    connection.setClientId(clientId);
    return new SimulatedSender(connection, thread);
  }

  @Override
  public boolean tryExecute(Runnable task) {
    thread.execute(task);
    return true;
  }

  @Override
  public Runnable schedule(Runnable task, long delayMs) {
    var isCancelled = new AtomicBoolean();
    thread.schedule(
        () -> {
          if (!isCancelled.get()) {
            task.run();
          }
        },
        delayMs);
    return () -> isCancelled.set(true);
  }
}
