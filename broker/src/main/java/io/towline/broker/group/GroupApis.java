package io.towline.broker.group;

import io.towline.broker.admin.TopicCreator;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.manager.EventLoopScheduler;
import io.towline.broker.partition.LeadershipConfirmer;
import io.towline.broker.partition.LeadershipListener;
import io.towline.broker.partition.PartitionReplica;
import io.towline.broker.partition.Scheduler;
import io.towline.config.Config;
import io.towline.config.resource.MemoryOwner;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.GroupSettings;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataView;
import io.towline.network.ApiRegistry;
import io.towline.network.Network;
import io.towline.protocol.message.group.FindCoordinatorRequest;
import java.security.SecureRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Runs a broker's group coordinator, on a thread of its own, and serves its APIs. */
public final class GroupApis implements LeadershipListener, AutoCloseable {
  private static final int LOADER_THREAD_COUNT = 2;

  private final Config config;
  private final Supplier<MetadataImage> images;
  private final Scheduler scheduler;
  private final LeadershipConfirmer confirmer;
  private final GroupCoordinator coordinator;
  private final GroupListings listings;

  /** Reads partitions after an election. Its queue holds about one task for each. */
  private final ExecutorService loader =
      Executors.newFixedThreadPool(
          LOADER_THREAD_COUNT, Thread.ofPlatform().name("group-loader-", 0).daemon().factory());

  /** {@code metadataBarrier} waits until {@code plane} has applied all that is committed. */
  public GroupApis(
      Config config,
      Network network,
      Supplier<MetadataImage> images,
      DataPlane plane,
      Supplier<CompletableFuture<Void>> metadataBarrier) {
    confirmer = plane.getReplicas().getConfirmer();
    this.config = config;
    this.images = images;
    scheduler = new EventLoopScheduler(network.createEventLoops("group-coordinator", 1).next());
    coordinator =
        new GroupCoordinator(
            config, new ServerEnvironment(), network.resources().getPool(MemoryOwner.GROUP_STATE));
    listings =
        new GroupListings(
            coordinator,
            plane.getReplicas().getBroker(),
            plane.getPeers(),
            scheduler,
            metadataBarrier);
  }

  public void registerApis(ApiRegistry registry, TopicCreator topicCreator) {
    registry.register(
        FindCoordinatorRequest.class, new CoordinatorLookup(config, images, topicCreator)::handle);
    var requests = new GroupRequests(coordinator);
    new MemberHandlers(requests, images).registerApis(registry);
    new OffsetHandlers(requests, images).registerApis(registry);
    new GroupAdminHandlers(requests, listings).registerApis(registry);
  }

  /** Call it when the broker starts to accept connections. */
  public void recordServingStart() {
    listings.recordServingStart();
  }

  @Override
  public void handleElection(PartitionReplica replica, int leaderEpoch) {
    if (replica.getTopic().equals(GroupCoordinator.TOPIC)) {
      listings.recordRole(replica.getId().index(), true);
      coordinator.handleElection(
          replica.getId().index(),
          new ReplicaCoordinatorLog(
              replica,
              leaderEpoch,
              confirmer,
              config.get(GroupSettings.COMMIT_TIMEOUT_MS),
              scheduler,
              loader));
    }
  }

  @Override
  public void handleResignation(PartitionReplica replica) {
    if (replica.getTopic().equals(GroupCoordinator.TOPIC)) {
      listings.recordRole(replica.getId().index(), false);
      coordinator.handleResignation(replica.getId().index());
    }
  }

  @Override
  public void close() {
    // An interrupt would close the segment file that a loader is reading.
    loader.shutdown();
  }

  private final class ServerEnvironment implements CoordinatorEnvironment {
    private final RandomGenerator random = new SecureRandom();

    @Override
    public void execute(Runnable task) {
      scheduler.execute(task);
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      scheduler.schedule(task, delayMs);
    }

    @Override
    public long getNowMs() {
      return scheduler.getNowMs();
    }

    @Override
    public long getWallClockMs() {
      return scheduler.getWallClockMs();
    }

    @Override
    public RandomGenerator getRandom() {
      return random;
    }

    @Override
    public MetadataView getMetadata() {
      return images.get();
    }
  }
}
