package io.towline.coordinator;

import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.OffsetValue;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.Topic;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The committed offsets of the groups in one partition. Topics are resolved and authorized already.
 */
final class CommittedOffsets {
  /** Fits an int16 byte count in any encoding, whatever the setting says. */
  private static final int MAX_METADATA_LENGTH = 10_000;

  private static final Comparator<OffsetKey> KEY_ORDER =
      Comparator.comparing(OffsetKey::topic).thenComparingInt(OffsetKey::partition);

  private final ShardContext context;
  private final Map<String, Map<OffsetKey, OffsetValue>> offsetsByGroup = new HashMap<>();
  private long sizeBytes;

  CommittedOffsets(ShardContext context) {
    this.context = context;
  }

  void put(OffsetKey key, OffsetValue value) {
    OffsetValue previous =
        offsetsByGroup
            .computeIfAbsent(key.groupId(), _ -> new TreeMap<>(KEY_ORDER))
            .put(key, value);
    sizeBytes +=
        estimateBytes(key, value.metadata())
            - (previous == null ? 0 : estimateBytes(key, previous.metadata()));
  }

  /** Returns the estimated heap use of all offsets. */
  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns at least the amount by which {@code request} would raise {@link #getSizeBytes}. */
  long estimateAddedBytes(OffsetCommitRequest request) {
    Map<OffsetKey, OffsetValue> offsets = getOffsets(request.groupId());
    long addedBytes = 0;
    for (OffsetCommitRequest.Topic topic : request.topics()) {
      for (OffsetCommitRequest.Partition partition : topic.partitions()) {
        var key = new OffsetKey(request.groupId(), topic.name(), partition.partitionIndex());
        OffsetValue previous = offsets.get(key);
        addedBytes +=
            Math.max(
                0,
                estimateBytes(key, Objects.requireNonNullElse(partition.committedMetadata(), ""))
                    - (previous == null ? 0 : estimateBytes(key, previous.metadata())));
      }
    }
    return addedBytes;
  }

  boolean hasOffsets(String groupId) {
    return !getOffsets(groupId).isEmpty();
  }

  List<ErrorCode> commit(OffsetCommitRequest request) {
    var outcomes = new ArrayList<ErrorCode>();
    for (OffsetCommitRequest.Topic topic : request.topics()) {
      topic
          .partitions()
          .forEach(partition -> outcomes.add(commitPartition(request, topic, partition)));
    }
    return outcomes;
  }

  List<OffsetFetchResponse.Topic> fetch(String groupId, List<OffsetFetchRequest.Topic> topics) {
    Map<OffsetKey, OffsetValue> offsets = getOffsets(groupId);
    var results = new ArrayList<OffsetFetchResponse.Topic>();
    for (OffsetFetchRequest.Topic topic : topics) {
      var partitions = new ArrayList<OffsetFetchResponse.Partition>();
      for (int index : topic.partitionIndexes()) {
        var key = new OffsetKey(groupId, topic.name(), index);
        OffsetValue value = offsets.get(key);
        partitions.add(
            value == null || isTopicDeleted(key, value)
                ? OffsetFetchResponse.Partition.ofNoOffset(index, ErrorCode.NONE)
                : new OffsetFetchResponse.Partition(
                    index,
                    value.offset(),
                    value.leaderEpoch(),
                    value.metadata(),
                    ErrorCode.NONE.code()));
      }
      results.add(new OffsetFetchResponse.Topic(topic.name(), topic.topicId(), partitions));
    }
    return results;
  }

  /** Returns the partitions of existing topics in which the group has an offset. */
  List<OffsetFetchRequest.Topic> listPartitions(String groupId) {
    var indexesByTopic = new TreeMap<String, List<Integer>>();
    getOffsets(groupId)
        .forEach((key, value) -> {
          if (!isTopicDeleted(key, value)) {
            indexesByTopic
                .computeIfAbsent(key.topic(), _ -> new ArrayList<>())
                .add(key.partition());
          }
        });
    var topics = new ArrayList<OffsetFetchRequest.Topic>();
    indexesByTopic.forEach((name, indexes) -> {
      Topic topic = context.getMetadata().getTopic(name);
      if (topic != null) {
        topics.add(
            new OffsetFetchRequest.Topic(
                name, topic.id(), indexes.stream().mapToInt(Integer::intValue).toArray()));
      }
    });
    return topics;
  }

  void delete(OffsetKey key) {
    Map<OffsetKey, OffsetValue> offsets = offsetsByGroup.get(key.groupId());
    if (offsets != null && offsets.containsKey(key)) {
      sizeBytes -= estimateBytes(key, offsets.remove(key).metadata());
      context.write(RecordType.OFFSET, key, null);
      if (offsets.isEmpty()) {
        offsetsByGroup.remove(key.groupId());
      }
    }
  }

  void deleteAll(String groupId) {
    List.copyOf(getOffsets(groupId).keySet()).forEach(this::delete);
  }

  /**
   * Deletes the offsets of deleted topics, and old ones of topics that the group does not consume.
   */
  void expire(String groupId, Group group) {
    long retentionMs =
        TimeUnit.MINUTES.toMillis(context.getNumber(GroupSettings.OFFSETS_RETENTION_MINUTES));
    Optional<Set<String>> subscribed = group.findSubscribedTopics();
    var expired = new ArrayList<OffsetKey>();
    getOffsets(groupId)
        .forEach((key, value) -> {
          long expiryMs =
              value.expireTimestamp() >= 0
                  ? value.expireTimestamp()
                  : group.getRetentionStartMs(value.commitTimestamp()) + retentionMs;
          boolean isUnused = subscribed.isPresent() && !subscribed.get().contains(key.topic());
          if (isTopicDeleted(key, value) || (isUnused && context.getWallClockMs() >= expiryMs)) {
            expired.add(key);
          }
        });
    expired.forEach(this::delete);
  }

  private ErrorCode commitPartition(
      OffsetCommitRequest request,
      OffsetCommitRequest.Topic topic,
      OffsetCommitRequest.Partition partition) {
    String metadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
    if (metadata.length()
        > Math.min(
            MAX_METADATA_LENGTH, context.getNumber(GroupSettings.OFFSET_METADATA_MAX_BYTES))) {
      return ErrorCode.OFFSET_METADATA_TOO_LARGE;
    }
    long nowMs = context.getWallClockMs();
    // Versions 2 to 4 may give a retention of their own. Clients pass Long.MAX_VALUE for none.
    long expiryMs =
        request.retentionTimeMs() < 0
            ? -1
            : nowMs + Math.min(request.retentionTimeMs(), Long.MAX_VALUE - nowMs);
    var key = new OffsetKey(request.groupId(), topic.name(), partition.partitionIndex());
    var value =
        new OffsetValue(
            partition.committedOffset(),
            partition.committedLeaderEpoch(),
            metadata,
            nowMs,
            expiryMs,
            topic.topicId());
    context.write(expiryMs < 0 ? RecordType.OFFSET : RecordType.EXPIRING_OFFSET, key, value);
    put(key, value);
    return ErrorCode.NONE;
  }

  /** Returns whether the offset belongs to a topic that is gone, though its name may be back. */
  private boolean isTopicDeleted(OffsetKey key, OffsetValue value) {
    Topic topic = context.getMetadata().getTopic(key.topic());
    return topic == null
        || (!value.topicId().equals(Uuid.ZERO) && !value.topicId().equals(topic.id()));
  }

  private static long estimateBytes(OffsetKey key, String metadata) {
    return GroupMemory.PARTITION_BYTES
        + GroupMemory.estimateBytes(key.groupId(), key.topic(), metadata);
  }

  private Map<OffsetKey, OffsetValue> getOffsets(String groupId) {
    return offsetsByGroup.getOrDefault(groupId, Map.of());
  }
}
