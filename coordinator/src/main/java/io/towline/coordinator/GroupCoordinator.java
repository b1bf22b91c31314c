package io.towline.coordinator;

import io.towline.config.Config;
import io.towline.config.resource.MemoryPool;
import io.towline.coordinator.shard.Coordinator;
import io.towline.coordinator.shard.CoordinatorEnvironment;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.coordinator.share.ShareCallBudget;
import io.towline.coordinator.share.ShareStateStore;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Topic;
import io.towline.metadata.TopicNames;
import io.towline.protocol.Uuid;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Coordinates the groups in the partitions of {@code __consumer_offsets} that this broker leads.
 */
public final class GroupCoordinator extends Coordinator<GroupShard> {
  public static final String TOPIC = TopicNames.CONSUMER_OFFSETS;

  /** Belongs to the caller of {@link #handleMetadata}. */
  private MetadataImage previousImage = MetadataImage.EMPTY;

  public GroupCoordinator(
      Config config,
      CoordinatorEnvironment environment,
      MetadataCatchUp.OffsetQuery offsetQuery,
      MemoryPool pool,
      ShareStateStore shareStates) {
    var shareBudget = new ShareCallBudget();
    super(
        TOPIC,
        (context, records) ->
            new GroupShard(context, offsetQuery, shareStates, shareBudget, records),
        config,
        environment,
        GroupSettings.MEMORY_BYTES,
        pool);
  }

  /** Takes every image in order, once the environment returns it. */
  public void handleMetadata(MetadataImage image) {
    var changes = new MetadataChanges(previousImage, image);
    previousImage = image;
    List<Uuid> deletedIds = changes.getDeletedTopics().stream().map(Topic::id).toList();
    List<String> createdNames = changes.getCreatedTopics().stream().map(Topic::name).toList();
    boolean hasAclChange = !image.acls().equals(changes.previous().acls());
    if (hasAclChange || !deletedIds.isEmpty() || !createdNames.isEmpty()) {
      long endOffset = image.endOffset();
      visitShards(shard -> {
        shard.getTopicChanges().recordImage(endOffset, createdNames, hasAclChange);
        shard.handleTopicDeletion(deletedIds);
      });
    }
  }

  public CompletableFuture<GroupOffsets.Page> readOffsets(String firstGroupId, int maxOffsetCount) {
    return inspectShards(shards -> GroupOffsets.readPage(shards, firstGroupId, maxOffsetCount));
  }

  public CompletableFuture<GroupCounts> countGroups() {
    return inspectShards(GroupCounts::countGroups);
  }
}
