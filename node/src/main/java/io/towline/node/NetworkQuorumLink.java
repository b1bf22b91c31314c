package io.towline.node;

import io.netty.channel.EventLoop;
import io.towline.config.NodeSettings;
import io.towline.config.concurrent.ForwardingScheduler;
import io.towline.config.concurrent.Scheduler;
import io.towline.network.Client;
import io.towline.network.EventLoopScheduler;
import io.towline.network.Network;
import io.towline.network.RequestSender;
import io.towline.protocol.extension.RelayClientId;
import io.towline.protocol.message.quorum.Listener;
import io.towline.raft.RaftNode;
import io.towline.raft.RaftStatus;
import io.towline.raft.core.state.Leader;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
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
  public boolean hasLeaderContact() {
    return raft.getStatus().confirmedLeaderId() >= 0;
  }

  @Override
  public void addLeaderListener(Runnable listener) {
    raft.addLeaderListener(() -> tryExecute(listener));
  }

  @Override
  public RequestSender connect(InetSocketAddress address, String clientId) {
    return createSender(network.createClient(NodeSettings.Role.CONTROLLER, clientId), address);
  }

  @Override
  public String getBrokerListenerName() {
    return network.listeners().getOutboundName(NodeSettings.Role.BROKER);
  }

  @Override
  public RequestSender connectToBroker(InetSocketAddress address, String clientId) {
    return createSender(
        network
            .createClient(NodeSettings.Role.BROKER, clientId)
            .withUnadvertisedApis(RelayClientId.APIS),
        address);
  }

  @Override
  public Scheduler scheduler() {
    return new EventLoopScheduler(eventLoop);
  }

  /** Returns the address of each voter's controller listener, by node id. */
  public Map<Integer, InetSocketAddress> getVoterAddresses() {
    String listenerName = network.listeners().getOutboundName(NodeSettings.Role.CONTROLLER);
    var addresses = new HashMap<Integer, InetSocketAddress>();
    for (var voter : raft.getStatus().voters().entrySet()) {
      for (Listener listener : voter.getValue()) {
        if (listener.name().equals(listenerName)) {
          addresses.put(
              voter.getKey(), InetSocketAddress.createUnresolved(listener.host(), listener.port()));
        }
      }
    }
    return addresses;
  }

  private RequestSender createSender(Client client, InetSocketAddress address) {
    return client.createSender(address.getHostString(), address.getPort(), eventLoop, _ -> {});
  }
}
