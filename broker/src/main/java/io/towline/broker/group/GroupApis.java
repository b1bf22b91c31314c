package io.towline.broker.group;

import io.towline.broker.activity.LeaderEndOffsets;
import io.towline.broker.admin.TopicCreator;
import io.towline.broker.coordinator.CoordinatorListings;
import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.metadata.TopicNameCheck;
import io.towline.broker.produce.TransactionVerifier;
import io.towline.broker.sharestate.ShareStateClient;
import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.GroupCoordinator;
import io.towline.coordinator.GroupCounts;
import io.towline.coordinator.GroupOffsets;
import io.towline.coordinator.GroupShard;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Runs a broker's group coordinator and serves its APIs. */
public final class GroupApis {
  private final Supplier<MetadataImage> images;
  private final GroupCoordinator coordinator;
  private final CoordinatorListings<GroupShard> listings;
  private final OffsetTransactions transactions;
  private final TopicNameCheck nameCheck;
  private final ShareStateClient shareStates;
  private final LeaderEndOffsets endOffsets;

  /** {@code metadataBarrier} waits until {@code plane} has applied all that is committed. */
  public GroupApis(
      Config config,
      CoordinatorThread thread,
      MemoryPool pool,
      DataPlane plane,
      TransactionVerifier verifier,
      MetadataCatchUp.OffsetQuery offsetQuery,
      TopicNameCheck nameCheck,
      ShareStateClient shareStates,
      Supplier<CompletableFuture<Void>> metadataBarrier) {
    images = thread.images();
    this.nameCheck = nameCheck;
    int timeoutMs = config.get(GroupSettings.COMMIT_TIMEOUT_MS);
    coordinator = new GroupCoordinator(config, thread, offsetQuery, pool, shareStates);
    this.shareStates = shareStates;
    endOffsets =
        new LeaderEndOffsets(plane.getReplicas().getBroker().getId(), plane.getPeers(), images);
    thread.attachCoordinator(coordinator, plane, timeoutMs);
    listings = new CoordinatorListings<>(coordinator, plane, thread.scheduler(), metadataBarrier);
    transactions =
        new OffsetTransactions(
            coordinator, plane.getReplicas(), verifier, thread.scheduler(), timeoutMs);
    plane.getMarkerHandler().setOffsetsWriter(transactions::writeMarker);
  }

  /** See {@link GroupCoordinator#handleMetadata}. */
  public void handleMetadata(MetadataImage image) {
    coordinator.handleMetadata(image);
  }

  public CompletableFuture<GroupOffsets.Page> readOffsets(String firstGroupId, int maxOffsetCount) {
    return coordinator.readOffsets(firstGroupId, maxOffsetCount);
  }

  public CompletableFuture<GroupCounts> countGroups() {
    return coordinator.countGroups();
  }

  public void registerApis(ApiRegistry registry, TopicCreator topicCreator) {
    var requests = new GroupRequests(coordinator, nameCheck);
    new MemberHandlers(requests, images).registerApis(registry);
    new OffsetHandlers(requests, images).registerApis(registry);
    new CommitHandlers(requests, transactions, images).registerApis(registry);
    new GroupAdminHandlers(requests, listings).registerApis(registry);
    new StreamsGroupHandlers(requests, images, topicCreator).registerApis(registry);
    new ShareGroupHandlers(requests, images).registerApis(registry);
    new ShareOffsetHandlers(requests, images, shareStates, endOffsets).registerApis(registry);
  }

  public CoordinatorListings<GroupShard> getListings() {
    return listings;
  }
}
