package io.towline.coordinator;

import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.OffsetValue;
import io.towline.coordinator.record.OffsetValueBuilder;
import io.towline.coordinator.shard.LostPartitions;
import io.towline.coordinator.shard.MetadataCatchUp;
import io.towline.coordinator.shard.ShardContext;
import io.towline.coordinator.shard.Timers;
import io.towline.metadata.Topic;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Ties the offsets of a shard to topic ids, and writes their tombstones once the topic is deleted.
 * A stock coordinator serves any offset without one to a topic of the same name. Only timers write,
 * since the shard may be read-only.
 */
final class OffsetTopics {
  private static final long CATCH_UP_POLL_MS = 100;

  private final ShardContext context;
  private final CommittedOffsets offsets;
  private final MetadataCatchUp catchUp;
  private final Timers.Timer loadCheckTimer;
  private final Timers.Timer deletionTimer;

  /** The keys whose stored offset lacks the topic id that it has in memory. */
  private final List<OffsetKey> boundKeys = new ArrayList<>();

  /**
   * The loaded ids of which the image lacked the topic or a partition. The previous coordinator's
   * image may have been later.
   */
  private final Set<Uuid> unknownIds = new HashSet<>();

  /** The keys whose stored offset was not loaded, and still needs its tombstone. */
  private final List<OffsetKey> lostKeys = new ArrayList<>();

  private final Set<Uuid> deletedIds = new HashSet<>();

  OffsetTopics(ShardContext context, CommittedOffsets offsets, MetadataCatchUp.OffsetQuery query) {
    this.context = context;
    this.offsets = offsets;
    catchUp = new MetadataCatchUp(context, query);
    deletionTimer = context.getTimers().create(() -> deleteOffsets(deletedIds));
    loadCheckTimer = context.getTimers().create(this::checkLoadedOffsets);
    loadCheckTimer.restart(0);
  }

  /**
   * Loads a committed offset that the log has in {@code logEpoch}, unless its partition is lost.
   */
  void loadOffset(OffsetKey key, OffsetValue stored, int logEpoch) {
    Topic topic = context.getMetadata().getTopic(key.topic());
    if (LostPartitions.isLost(context, topic, key.partition(), logEpoch)) {
      lostKeys.add(key);
    } else {
      offsets.put(key, bindOffset(key, stored));
    }
  }

  /** Returns a loaded offset with the id of its topic, which stock up to 4.0 does not store. */
  OffsetValue bindOffset(OffsetKey key, OffsetValue stored) {
    Topic topic = context.getMetadata().getTopic(key.topic());
    if (topic != null && key.partition() >= topic.partitionCount()) {
      unknownIds.add(topic.id());
    }
    if (topic != null && stored.topicId().equals(Uuid.ZERO)) {
      boundKeys.add(key);
      return new OffsetValueBuilder(stored).setTopicId(topic.id()).build();
    }
    if (topic == null || !stored.topicId().equals(topic.id())) {
      unknownIds.add(stored.topicId());
    }
    return stored;
  }

  /**
   * Throws COORDINATOR_LOAD_IN_PROGRESS if {@code groupId} has an offset whose topic may be later
   * than the image, since a fetch would omit it.
   */
  void requireKnownTopics(String groupId) {
    if (!unknownIds.isEmpty() && offsets.hasHiddenOffset(groupId, unknownIds)) {
      throw new ApiException(ErrorCode.COORDINATOR_LOAD_IN_PROGRESS);
    }
  }

  void handleDeletion(List<Uuid> topicIds) {
    if (deletedIds.addAll(topicIds.stream().filter(offsets::mayHaveTopic).toList())) {
      deletionTimer.restart(0);
    }
  }

  private void checkLoadedOffsets() {
    lostKeys.stream().filter(key -> !offsets.hasOffset(key)).forEach(offsets::deleteUnloaded);
    lostKeys.clear();
    boundKeys.forEach(offsets::rewriteOffset);
    boundKeys.clear();
    if (unknownIds.isEmpty()) {
      return;
    }
    if (catchUp.isReachedBy(context.getMetadata())) {
      deleteOffsets(unknownIds);
    } else {
      loadCheckTimer.restart(CATCH_UP_POLL_MS);
    }
  }

  private void deleteOffsets(Set<Uuid> topicIds) {
    offsets.deleteTopics(topicIds);
    topicIds.clear();
  }
}
