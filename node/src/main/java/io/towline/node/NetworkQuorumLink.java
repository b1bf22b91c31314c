package io.towline.node;

import io.netty.channel.EventLoop;
import io.towline.config.NodeSettings;
import io.towline.config.concurrent.ForwardingScheduler;
import io.towline.config.concurrent.Scheduler;
import io.towline.network.EventLoopScheduler;
import io.towline.network.Network;
import io.towline.network.RequestSender;
import io.towline.raft.RaftNode;
import io.towline.raft.RaftStatus;
import io.towline.raft.core.state.Leader;
import java.net.InetSocketAddress;
import java.util.Optional;

/** The {@link QuorumLink} of a server process, on {@code eventLoop}. */
public record NetworkQuorumLink(Network network, RaftNode raft, EventLoop eventLoop)
    implements QuorumLink, ForwardingScheduler {
  @Override
  public Optional<Leader> findLeader() {
    while (true) {
      RaftStatus before = raft.getStatus();
      Optional<InetSocketAddress> address = raft.getLeaderAddress();
      RaftStatus after = raft.getStatus();
      // Otherwise the address may belong to another leader.
      if (before.epoch() == after.epoch() && before.leaderId() == after.leaderId()) {
        return address.map(known -> new Leader(after.leaderId(), after.epoch(), known));
      }
    }
  }

  @Override
  public void addLeaderListener(Runnable listener) {
    raft.addLeaderListener(() -> tryExecute(listener));
  }

  @Override
  public RequestSender connect(InetSocketAddress address, String clientId) {
    return network
        .createClient(NodeSettings.Role.CONTROLLER, clientId)
        .createSender(address.getHostString(), address.getPort(), eventLoop, _ -> {});
  }

  @Override
  public Scheduler scheduler() {
    return new EventLoopScheduler(eventLoop);
  }
}
