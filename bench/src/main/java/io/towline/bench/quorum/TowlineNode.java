package io.towline.bench.quorum;

import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.towline.broker.lifecycle.BrokerLifecycle;
import io.towline.broker.lifecycle.LifecycleEnvironment;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.broker.replication.AlterPartitionSender;
import io.towline.broker.replication.ProposalChannels;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.NodeSettings.Role;
import io.towline.metadata.MetadataImage;
import io.towline.network.Authorizer;
import io.towline.network.Network;
import io.towline.network.Server;
import io.towline.network.sasl.CredentialStore;
import io.towline.network.transport.NettyNetwork;
import io.towline.node.ActiveControllerChannel;
import io.towline.node.ApiVersionsHandler;
import io.towline.node.LeadershipLease;
import io.towline.node.NetworkQuorumLink;
import io.towline.node.relay.MetadataRelay;
import io.towline.node.relay.RelaySettings;
import io.towline.node.upstream.BrokerUpstream;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.RelayClientId.Lane;
import io.towline.protocol.extension.RelayLevel;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.raft.RaftNode;
import io.towline.raft.driver.RaftDriver;
import io.towline.storage.MetaProperties;
import io.towline.storage.disk.Disk;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/**
 * One incarnation of a {@link HostedBroker}: production's network, Raft observer, lifecycle and ISR
 * proposals, wired as in {@code BrokerServer}. All its event loops are one thread.
 */
final class TowlineNode implements BrokerLifecycle.Member {
  final BrokerLifecycle lifecycle;

  private final HostedBroker broker;
  private final Map<Path, Uuid> directoryIds;
  private final EventLoop eventLoop;
  private final Network network;
  private final RaftNode raft;
  private final Server server;
  private final MetadataApplier applier;
  private final MetadataRelay metadataRelay;
  private final ProposalChannels channels;
  private final AlterPartitionSender urgentSender;
  private final AlterPartitionSender expansionSender;
  private final LeadershipLease lease = new LeadershipLease();

  TowlineNode(HostedBroker broker, Config config, MetaProperties identity, Disk disk)
      throws IOException {
    this.broker = broker;
    Path directory = NodeSettings.getMetadataDirectory(config);
    disk.createDirectories(directory);
    directoryIds = Map.of(directory, identity.directoryId());
    var group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("broker-" + broker.id), EpollIoHandler.newFactory());
    eventLoop = group.next();
    network = new NettyNetwork(config, CredentialStore.EMPTY, (_, _) -> group);
    raft = RaftDriver.open(config, identity, network, disk);
    applier = new MetadataApplier(eventLoop);
    var link = new NetworkQuorumLink(network, raft, eventLoop);
    RelayLevel relayLevel = RelaySettings.getRelayLevel(config, network.listeners());
    metadataRelay =
        new MetadataRelay(
            config, relayLevel, network.listeners().getOutboundName(Role.BROKER), raft);
    var environment =
        new LifecycleEnvironment(
            link, disk, new Random(), network.listeners().getAdvertised(Role.BROKER), relayLevel);
    var upstream =
        new BrokerUpstream(
            config, link, applier.getReceivedImage()::getImage, link::getVoterAddresses);
    lifecycle =
        new BrokerLifecycle(config, identity.clusterId(), environment, upstream, applier, this);
    String clientId = Integer.toString(broker.id);
    channels =
        new ProposalChannels(
            upstream.createChannel(Lane.URGENT, new ActiveControllerChannel(link, clientId)),
            upstream.createChannel(Lane.EXPANSIONS, new ActiveControllerChannel(link, clientId)));
    urgentSender = new AlterPartitionSender(broker.id, broker::getEpoch, link, channels.urgent());
    expansionSender =
        new AlterPartitionSender(broker.id, broker::getEpoch, link, channels.expansions());
    server = network.createServer(Role.BROKER, Authorizer.DISABLED);
    new ApiVersionsHandler(applier.getReceivedImage()::getImage, raft).register(server);
    upstream.registerApis(server);
    server.register(FetchRequest.class, metadataRelay::handleFetch);
  }

  void submitProposal(AlterPartitionSender.Pending pending) {
    (pending.proposal().isUrgent() ? urgentSender : expansionSender).submit(pending);
  }

  /** Blocks until the broker is unfenced. */
  void joinCluster() {
    server.start();
    raft.start(
        broker.commits.createListener(
            eventLoop,
            update -> {
              metadataRelay.handleUpdate(update);
              applier.handleUpdate(update);
            }));
    lifecycle.start().join();
  }

  /** Suspends all I/O and timers until {@code resumption} completes. */
  void pauseUntil(CompletableFuture<Void> resumption) {
    eventLoop.execute(resumption::join);
  }

  /** Blocks until the threads have ended. The lifecycle must have stopped. */
  void close() {
    server.close();
    channels.urgent().close();
    channels.expansions().close();
    raft.close();
    network.close();
  }

  @Override
  public Map<Path, Uuid> getDirectoryIds() {
    return directoryIds;
  }

  @Override
  public List<Uuid> getOfflineDirectoryIds() {
    return List.of();
  }

  @Override
  public long getPreviousEpoch() {
    return broker.getEpoch();
  }

  @Override
  public LeadershipLease getLease() {
    return lease;
  }

  @Override
  public WitnessLocation getWitnessLocation(Path logDirectory) {
    return new WitnessLocation.OtherDevice(logDirectory, logDirectory);
  }

  @Override
  public void start(long brokerEpoch) {
    broker.recordRegistration(brokerEpoch);
  }

  // The remaining steps concern the data path, which a simulated broker lacks.

  @Override
  public void requireAdmission(MetadataImage image) {}

  @Override
  public void applyMetadata(MetadataImage image) {}

  @Override
  public void startServing() {}

  @Override
  public List<Uuid> beginShutdown() {
    return List.of();
  }

  @Override
  public boolean isReplicatingBacklog() {
    return false;
  }
}
