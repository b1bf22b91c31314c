package io.towline.broker;

import static java.util.Objects.requireNonNull;

import io.towline.broker.activity.ActivityMeter;
import io.towline.broker.activity.GroupLagMonitor;
import io.towline.broker.activity.LeaderEndOffsets;
import io.towline.broker.admin.TopicCreator;
import io.towline.broker.coordinator.CoordinatorListings;
import io.towline.broker.coordinator.CoordinatorLookup;
import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.coordinator.CoordinatorTopics;
import io.towline.broker.directory.DataDirectory;
import io.towline.broker.directory.LogDirectories;
import io.towline.broker.forward.Forwarder;
import io.towline.broker.group.GroupApis;
import io.towline.broker.lifecycle.BrokerLifecycle;
import io.towline.broker.lifecycle.BrokerStartException;
import io.towline.broker.lifecycle.ClockPeers;
import io.towline.broker.lifecycle.ClusterClocks;
import io.towline.broker.lifecycle.MetadataApplier;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.manager.DataPlaneApis;
import io.towline.broker.metadata.MetadataReadIndex;
import io.towline.broker.metadata.PeerMetadata;
import io.towline.broker.metadata.TopicNameCheck;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.SafetyChecks;
import io.towline.broker.produce.DeletedTopicCheck;
import io.towline.broker.produce.ProducerIdAllocator;
import io.towline.broker.replication.ProposalChannels;
import io.towline.broker.share.ShareApis;
import io.towline.broker.tiered.TieredStorage;
import io.towline.broker.transaction.BrokerClusterAccess;
import io.towline.broker.transaction.TransactionApis;
import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.config.concurrent.Scheduler;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.ResourceBudget;
import io.towline.coordinator.GroupCounts;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import io.towline.network.Endpoint;
import io.towline.node.LeadershipLease;
import io.towline.node.follower.MetadataListener;
import io.towline.node.upstream.BrokerUpstream;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.FullDirectories;
import io.towline.protocol.extension.RelayClientId.Lane;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import io.towline.storage.witness.WitnessLocation;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Assembles a broker's replicas, coordinators, forwarder and lifecycle, with their safety checks.
 * It owns no thread, socket or clock, so a server and the simulator run the same assembly.
 */
public final class BrokerCore {
  private final BrokerEnvironment environment;
  private final Forwarder forwarder;
  private final BrokerUpstream upstream;
  private final BrokerLifecycle lifecycle;
  private final DataPlane plane;
  private final @Nullable TieredStorage tieredStorage;
  private final FullDirectoryReporter fullDirectories;
  private final TopicCreator topicCreator;
  private final ProducerIdAllocator producerIds;
  private final TransactionApis transactions;
  private final GroupApis groups;
  private final CoordinatorTopics coordinatorTopics;
  private final ShareApis shares;
  private final List<CoordinatorListings<?>> listings;
  private final List<MetadataListener> metadataListeners;

  public BrokerCore(BrokerEnvironment environment) {
    this.environment = environment;
    Config config = environment.config();
    int brokerId = config.get(NodeSettings.NODE_ID);
    var applier = new MetadataApplier(environment.metadataWorker());
    forwarder = new Forwarder(environment.forwarderLink(), brokerId, applier);
    MetadataReadIndex readIndex = forwarder.getReadIndex();
    Supplier<CompletableFuture<Void>> metadataBarrier =
        () -> readIndex.confirmCurrent(applier.getAppliedImage()).thenAccept(_ -> {});
    topicCreator = new TopicCreator(config, forwarder);
    upstream =
        new BrokerUpstream(
            config, environment.lifecycle().link(), environment.images(), environment.voters());
    lifecycle =
        new BrokerLifecycle(
            config,
            environment.clusterId(),
            environment.lifecycle(),
            upstream,
            applier,
            new Member());
    ClusterClocks clocks = createClocks(brokerId);
    plane =
        new DataPlane(
            config,
            environment.directories(),
            environment.dataPlane(),
            new ProposalChannels(
                upstream.createChannel(Lane.URGENT, environment.dataPlane().controller()),
                upstream.createChannel(Lane.EXPANSIONS, environment.expansionChannel())),
            new SafetyChecks(clocks, forwarder.getMetadataConfirmer()::confirmCurrent),
            lifecycle::triggerHeartbeat);
    fullDirectories = new FullDirectoryReporter(environment.directories(), plane.getReplicas());

    tieredStorage =
        environment
            .host()
            .createTieredEnvironment()
            .map(tiered ->
                new TieredStorage(
                    config,
                    plane,
                    tiered,
                    environment.dataPlane().random(),
                    topicCreator::createInternal))
            .orElse(null);
    if (tieredStorage != null) {
      getBroker().setRemoteLogs(tieredStorage);
    }

    ResourceBudget resources = environment.dataPlane().resources();
    CoordinatorThread transactionThread = createCoordinatorThread("transaction-coordinator");
    producerIds = new ProducerIdAllocator(getBroker(), environment.dataPlane().controller());
    Scheduler scheduler = environment.dataPlane().scheduler();
    var nameCheck =
        new TopicNameCheck(
            scheduler,
            applier.getReceivedImage(),
            readIndex,
            new PeerMetadata(
                brokerId,
                plane.getPeers(),
                environment.images(),
                environment.dataPlane().random()));
    var clusterAccess =
        new BrokerClusterAccess(
            plane, transactionThread, producerIds, forwarder.getMetadataConfirmer(), nameCheck);
    plane
        .getProduceHandler()
        .setDeletedTopicCheck(
            new DeletedTopicCheck(nameCheck, getBroker().getLease(), scheduler::getNowMs));
    transactions =
        new TransactionApis(
            config,
            transactionThread,
            resources.getPool(MemoryOwner.TRANSACTION_STATE),
            plane,
            clusterAccess,
            nameCheck,
            metadataBarrier);
    coordinatorTopics =
        new CoordinatorTopics(config, environment.images(), topicCreator::createInternal);
    shares =
        new ShareApis(
            coordinatorTopics,
            createCoordinatorThread("share-groups"),
            environment.dataPlane(),
            plane,
            clusterAccess);
    groups =
        new GroupApis(
            config,
            createCoordinatorThread("group-coordinator"),
            resources.getPool(MemoryOwner.GROUP_STATE),
            plane,
            transactions.getVerifier(),
            clusterAccess,
            nameCheck,
            shares.getStates(),
            metadataBarrier);
    listings = List.of(groups.getListings(), transactions.getListings());

    metadataListeners =
        List.of(
            environment.metadataRelay(),
            forwarder.getLogListener(),
            clocks,
            applier,
            update -> groups.handleMetadata(update.image()),
            update -> shares.handleMetadata(update.image()),
            update -> listings.forEach(listing -> listing.handleMetadata(update.image())));
  }

  /** Returns the listeners that must receive the committed log from its start, in this order. */
  public List<MetadataListener> getMetadataListeners() {
    return metadataListeners;
  }

  /** Registers the APIs of the partitions, the coordinators and the relay. */
  public void registerApis(ApiRegistry registry) {
    var recorder = new ExemptionRecorder(registry, getBroker());
    new DataPlaneApis(
            plane, environment.dataPlane().clientDiskExecutor(), environment.metadataRelay())
        .registerApis(recorder);
    var lookup = new CoordinatorLookup(coordinatorTopics, plane);
    recorder.register(FindCoordinatorRequest.class, lookup::handle);
    transactions.registerApis(recorder, producerIds, lookup);
    groups.registerApis(recorder, topicCreator);
    shares.registerApis(registry);
    upstream.registerApis(registry);
  }

  public BrokerLifecycle getLifecycle() {
    return lifecycle;
  }

  public DataPlane getDataPlane() {
    return plane;
  }

  public Forwarder getForwarder() {
    return forwarder;
  }

  TopicCreator getTopicCreator() {
    return topicCreator;
  }

  ActivityMeter createActivityMeter(int brokerId, LongSupplier clockMs) {
    var endOffsets = new LeaderEndOffsets(brokerId, plane.getPeers(), getBroker()::getImage);
    return new ActivityMeter(
        brokerId,
        plane.getReplicas(),
        new GroupLagMonitor(groups::readOffsets, endOffsets),
        clockMs);
  }

  CompletableFuture<GroupCounts> countGroups() {
    return groups.countGroups();
  }

  public LocalBroker getBroker() {
    return plane.getReplicas().getBroker();
  }

  private ClusterClocks createClocks(int brokerId) {
    var peers =
        new ClockPeers(
            brokerId,
            environment.lifecycle().endpoints().stream().map(Endpoint::host).toList(),
            environment.images(),
            environment.voters(),
            environment.forwarderLink(),
            environment.dataPlane().peers()::connect);
    return new ClusterClocks(
        peers,
        () -> {
          int leaderId = environment.confirmedLeaderId().getAsInt();
          return leaderId >= 0 && leaderId != brokerId;
        },
        environment.dataPlane().random());
  }

  private CoordinatorThread createCoordinatorThread(String name) {
    return new CoordinatorThread(
        environment.coordinatorThreads().apply(name),
        environment.coordinatorLoader(),
        environment.dataPlane().random(),
        environment.images(),
        getBroker().getRemoteClocks());
  }

  private final class Member implements BrokerLifecycle.Member {
    @Override
    public void requireAdmission(MetadataImage image) throws BrokerStartException {
      environment.host().requireAdmission(image);
    }

    @Override
    public WitnessLocation getWitnessLocation(Path logDirectory) throws IOException {
      return environment.host().getWitnessLocation(logDirectory);
    }

    @Override
    public Map<Path, Uuid> getDirectoryIds() {
      var ids = new LinkedHashMap<Path, Uuid>();
      environment
          .directories()
          .getOnline()
          .forEach(directory -> ids.put(directory.path(), directory.id()));
      return ids;
    }

    @Override
    public List<Uuid> getOfflineDirectoryIds() {
      LogDirectories directories = environment.directories();
      return directories.getAll().stream()
          .filter(directory -> !directories.isOnline(directory))
          .map(DataDirectory::id)
          .toList();
    }

    @Override
    public FullDirectories getFullDirectories() {
      return fullDirectories.createReport();
    }

    @Override
    public LeadershipLease getLease() {
      return getBroker().getLease();
    }

    @Override
    public List<Uuid> beginShutdown() {
      return plane.getReplicas().beginShutdown();
    }

    @Override
    public boolean isReplicatingBacklog() {
      return plane.getReplicas().isReplicatingBacklog();
    }

    @Override
    public long getPreviousEpoch() {
      return environment.directories().getPreviousBrokerEpoch();
    }

    @Override
    public void start(long brokerEpoch) throws IOException {
      plane.start(brokerEpoch);
      if (tieredStorage != null) {
        tieredStorage.start();
      }
      for (DataDirectory directory : environment.directories().getOnline()) {
        environment.host().startStore(requireNonNull(directory.store()));
      }
    }

    @Override
    public void applyMetadata(MetadataImage image) {
      plane.applyMetadata(image);
      if (tieredStorage != null) {
        tieredStorage.applyMetadata(image);
      }
    }

    @Override
    public void startServing() {
      listings.forEach(CoordinatorListings::recordServingStart);
      environment.host().openListeners();
    }
  }
}
