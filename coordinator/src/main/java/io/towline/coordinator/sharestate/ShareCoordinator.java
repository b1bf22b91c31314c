package io.towline.coordinator.sharestate;

import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.record.LatestRecords;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.TopicNames;

/** Stores the share partitions in the partitions of the state topic that this broker leads. */
public final class ShareCoordinator extends Coordinator<ShareStateShard> {
  public static final String TOPIC = TopicNames.SHARE_GROUP_STATE;

  /** Belongs to the caller of {@link #handleMetadata}. */
  private MetadataImage previousImage = MetadataImage.EMPTY;

  public ShareCoordinator(
      Config config,
      CoordinatorEnvironment environment,
      MetadataCatchUp.OffsetQuery offsetQuery,
      MemoryPool pool) {
    super(
        TOPIC,
        (context, records) -> new ShareStateShard(context, offsetQuery, records),
        config,
        environment,
        GroupSettings.MEMORY_BYTES,
        pool);
  }

  @Override
  public LatestRecords createRecords() {
    return new ShareStateRecords();
  }

  /** Takes every image in order, once the environment returns it. */
  public void handleMetadata(MetadataImage image) {
    if (image.getTopic(TOPIC) != null
        && !new MetadataChanges(previousImage, image).getDeletedTopics().isEmpty()) {
      visitShards(ShareStateShard::handleTopicDeletion);
    }
    previousImage = image;
  }
}
