package io.towline.broker.share;

import io.towline.broker.coordinator.CoordinatorThread;
import io.towline.broker.coordinator.CoordinatorTopics;
import io.towline.broker.manager.DataPlane;
import io.towline.broker.manager.Environment;
import io.towline.broker.sharestate.ShareStateClient;
import io.towline.config.Config;
import io.towline.config.resource.MemoryOwner;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.coordinator.sharestate.ShareCoordinator;
import io.towline.coordinator.sharestate.ShareSettings;
import io.towline.metadata.MetadataImage;
import io.towline.network.ApiRegistry;

/**
 * Runs a broker's share coordinator and share partitions. They share one thread, so an
 * acknowledgement for a local coordinator changes no thread.
 */
public final class ShareApis {
  private final ShareCoordinator coordinator;
  private final ShareStateClient states;
  private final ShareFetchHandlers fetches;

  public ShareApis(
      CoordinatorTopics topics,
      CoordinatorThread thread,
      Environment environment,
      DataPlane plane,
      MetadataCatchUp.OffsetQuery offsetQuery) {
    Config config = topics.config();
    MemoryPool pool = environment.resources().getPool(MemoryOwner.GROUP_STATE);
    coordinator = new ShareCoordinator(config, thread, offsetQuery, pool);
    thread.attachCoordinator(coordinator, plane, config.get(ShareSettings.WRITE_TIMEOUT_MS));
    states =
        new ShareStateClient(
            coordinator,
            thread,
            plane.getReplicas().getBroker().getId(),
            plane.getPeers(),
            () -> topics.findOrCreateTopic(ShareCoordinator.TOPIC));
    fetches =
        new ShareFetchHandlers(
            config,
            thread.scheduler(),
            environment.clientDiskExecutor(),
            plane,
            states,
            environment.resources(),
            topics.topicCreator());
  }

  public ShareStateClient getStates() {
    return states;
  }

  /** See {@link ShareCoordinator#handleMetadata}. */
  public void handleMetadata(MetadataImage image) {
    fetches.handleMetadata(image);
    coordinator.handleMetadata(image);
    states.handleMetadata(image);
  }

  public void registerApis(ApiRegistry registry) {
    states.registerApis(registry);
    fetches.registerApis(registry);
  }
}
