package io.towline.coordinator;

import io.towline.coordinator.record.OffsetKey;
import io.towline.coordinator.record.OffsetValue;
import io.towline.coordinator.record.PendingWrites;
import io.towline.coordinator.record.RecordType;
import io.towline.coordinator.shard.Group;
import io.towline.coordinator.shard.GroupMemory;
import io.towline.coordinator.shard.GroupSettings;
import io.towline.coordinator.shard.ShardContext;
import io.towline.metadata.Topic;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.message.group.OffsetCommitRequest;
import io.towline.protocol.message.group.OffsetFetchRequest;
import io.towline.protocol.message.group.OffsetFetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.RecordBatchBuilder;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;

/**
 * The offsets of the groups in one partition, including those of open transactions. Topics are
 * resolved and authorized already.
 */
final class CommittedOffsets {
  /** Fits an int16 byte count in any encoding, whatever the setting says. */
  private static final int MAX_METADATA_LENGTH = 10_000;

  /** A pending offset also has entries in two indexes. */
  private static final int PENDING_COST_FACTOR = 2;

  private static final Comparator<OffsetKey> KEY_ORDER =
      Comparator.comparing(OffsetKey::topic).thenComparingInt(OffsetKey::partition);

  private final ShardContext context;
  private final Map<String, Map<OffsetKey, OffsetValue>> offsetsByGroup = new HashMap<>();
  private final PendingWrites<OffsetKey, OffsetValue> pending = new PendingWrites<>();

  /** Includes the topic id of every offset. */
  private final Set<Uuid> topicIds = new HashSet<>();

  private long sizeBytes;

  CommittedOffsets(ShardContext context) {
    this.context = context;
  }

  void put(OffsetKey key, OffsetValue value) {
    topicIds.add(value.topicId());
    OffsetValue previous =
        offsetsByGroup
            .computeIfAbsent(key.groupId(), _ -> new TreeMap<>(KEY_ORDER))
            .put(key, value);
    sizeBytes +=
        estimateBytes(key, value.metadata())
            - (previous == null ? 0 : estimateBytes(key, previous.metadata()));
  }

  void putPending(long producerId, OffsetKey key, OffsetValue value) {
    topicIds.add(value.topicId());
    pending.addWrite(producerId, key, value);
  }

  void endTransaction(long producerId, boolean isCommit) {
    long previousBytes = sizeBytes;
    var freedBytes = new LongAdder();
    pending.visitWritesOf(
        producerId, (key, value) -> freedBytes.add(estimatePendingBytes(key, value)));
    pending.endTransaction(producerId, isCommit, this::put);
    // Many transactions end between two measurements, and their sum is no growth.
    context.getMemory().release(Math.max(0, freedBytes.sum() - (sizeBytes - previousBytes)));
  }

  Set<String> getGroupIds() {
    return offsetsByGroup.keySet();
  }

  long countOffsets() {
    return offsetsByGroup.values().stream().mapToLong(Map::size).sum();
  }

  /** Returns the estimated heap use of all offsets. */
  long getSizeBytes() {
    return sizeBytes + measurePendingBytes();
  }

  long measurePendingBytes() {
    var pendingBytes = new LongAdder();
    pending.forEach((_, key, value) -> pendingBytes.add(estimatePendingBytes(key, value)));
    return pendingBytes.sum();
  }

  private static long estimatePendingBytes(OffsetKey key, OffsetValue value) {
    return PENDING_COST_FACTOR * estimateBytes(key, value.metadata());
  }

  /** Returns at least the amount by which {@code request} would raise {@link #getSizeBytes}. */
  long estimateAddedBytes(OffsetCommitRequest request, boolean isTransactional) {
    Map<OffsetKey, OffsetValue> offsets =
        isTransactional ? Map.of() : getOffsets(request.groupId());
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
    return isTransactional ? PENDING_COST_FACTOR * addedBytes : addedBytes;
  }

  /**
   * Returns how each offset of {@code request} compares with the latest pending or committed one,
   * where there is one.
   */
  Map<OffsetKey, Integer> compareWithStored(OffsetCommitRequest request) {
    Map<OffsetKey, OffsetValue> offsets = getOffsets(request.groupId());
    var comparisons = new HashMap<OffsetKey, Integer>();
    for (OffsetCommitRequest.Topic topic : request.topics()) {
      for (OffsetCommitRequest.Partition partition : topic.partitions()) {
        var key = new OffsetKey(request.groupId(), topic.name(), partition.partitionIndex());
        OffsetValue stored = pending.findLatest(key).orElse(offsets.get(key));
        if (stored != null) {
          comparisons.put(key, Long.compare(partition.committedOffset(), stored.offset()));
        }
      }
    }
    return comparisons;
  }

  boolean hasOffset(OffsetKey key) {
    return getOffsets(key.groupId()).containsKey(key);
  }

  boolean hasOffsets(String groupId) {
    return !getOffsets(groupId).isEmpty() || !listPendingKeys(groupId).isEmpty();
  }

  List<ErrorCode> commit(OffsetCommitRequest request) {
    var values = new LinkedHashMap<OffsetKey, OffsetValue>();
    List<ErrorCode> outcomes = createRecords(request, values::put);
    values.forEach((key, value) -> {
      writeOffset(key, value);
      pending.removeKey(key);
      put(key, value);
    });
    return outcomes;
  }

  /** Writes the current offset again, unless that would cancel the value of an open transaction. */
  void rewriteOffset(OffsetKey key) {
    OffsetValue value = getOffsets(key.groupId()).get(key);
    if (value != null && !pending.getKeys().contains(key)) {
      writeOffset(key, value);
      context.getHost().flushIfFull();
    }
  }

  /** Applies {@link #rewriteOffset} to each committed offset of {@code groupId}. */
  void rewriteOffsets(String groupId) {
    getOffsets(groupId).keySet().forEach(this::rewriteOffset);
  }

  private void writeOffset(OffsetKey key, OffsetValue value) {
    context.write(
        value.expireTimestamp() < 0 ? RecordType.OFFSET : RecordType.EXPIRING_OFFSET, key, value);
  }

  private long getRetentionMs() {
    return TimeUnit.MINUTES.toMillis(context.getNumber(GroupSettings.OFFSETS_RETENTION_MINUTES));
  }

  /** Writes offsets that take effect with the commit marker of {@code writer}'s producer. */
  List<ErrorCode> commitInTransaction(OffsetCommitRequest request, TransactionalWriter writer) {
    var values = new LinkedHashMap<OffsetKey, OffsetValue>();
    List<ErrorCode> outcomes = createRecords(request, values::put);
    if (!values.isEmpty()) {
      // Stock's compaction fails on a producer's batch without a sequence.
      RecordBatchBuilder builder =
          new RecordBatchBuilder()
              .setTransactional(true)
              .setProducer(writer.producerId(), writer.producerEpoch(), 0);
      values.forEach((key, value) ->
          builder.append(
              value.commitTimestamp(),
              RecordType.OFFSET.encodeKey(key),
              RecordType.OFFSET.encodeValue(value)));
      RecordBatch batch = RecordBatch.wrap(builder.build(0, 0));
      context
          .getHost()
          .appendForProducer(
              batch.sizeBytes(),
              (leaderEpoch, callback) -> writer.appendBatch(batch, leaderEpoch, callback));
      values.forEach((key, value) -> putPending(writer.producerId(), key, value));
    }
    return outcomes;
  }

  /** Passes each valid offset of {@code request} to {@code sink}, and returns all outcomes. */
  private List<ErrorCode> createRecords(
      OffsetCommitRequest request, BiConsumer<OffsetKey, OffsetValue> sink) {
    var outcomes = new ArrayList<ErrorCode>();
    for (OffsetCommitRequest.Topic topic : request.topics()) {
      topic
          .partitions()
          .forEach(partition -> outcomes.add(createRecord(request, topic, partition, sink)));
    }
    return outcomes;
  }

  List<OffsetFetchResponse.Topic> fetch(
      String groupId, List<OffsetFetchRequest.Topic> topics, boolean requiresStable) {
    Map<OffsetKey, OffsetValue> offsets = getOffsets(groupId);
    var results = new ArrayList<OffsetFetchResponse.Topic>();
    for (OffsetFetchRequest.Topic topic : topics) {
      var partitions = new ArrayList<OffsetFetchResponse.Partition>();
      for (int index : topic.partitionIndexes()) {
        var key = new OffsetKey(groupId, topic.name(), index);
        if (requiresStable && pending.getKeys().contains(key)) {
          partitions.add(
              OffsetFetchResponse.Partition.ofNoOffset(index, ErrorCode.UNSTABLE_OFFSET_COMMIT));
          continue;
        }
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

  /**
   * Returns whether the group has an offset of one of {@code candidateIds} that the image lacks.
   */
  boolean hasHiddenOffset(String groupId, Set<Uuid> candidateIds) {
    return getOffsets(groupId).entrySet().stream()
        .anyMatch(entry ->
            candidateIds.contains(entry.getValue().topicId())
                && isTopicDeleted(entry.getKey(), entry.getValue()));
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
    context.getHost().getRequestOrder().getCommittedKeys().remove(key);
    Map<OffsetKey, OffsetValue> offsets = offsetsByGroup.get(key.groupId());
    if (pending.getKeys().contains(key) || (offsets != null && offsets.containsKey(key))) {
      context.getHost().flushIfFull();
      context.write(RecordType.OFFSET, key, null);
      pending.removeKey(key);
    }
    if (offsets != null && offsets.containsKey(key)) {
      sizeBytes -= estimateBytes(key, offsets.remove(key).metadata());

      if (offsets.isEmpty()) {
        offsetsByGroup.remove(key.groupId());
      }
    }
  }

  /** Deletes a stored offset, unless that would cancel the value of an open transaction. */
  void deleteUnloaded(OffsetKey key) {
    if (!pending.getKeys().contains(key)) {
      context.getHost().flushIfFull();
      context.write(RecordType.OFFSET, key, null);
    }
  }

  void deleteAll(String groupId) {
    List.copyOf(getOffsets(groupId).keySet()).forEach(this::delete);
    listPendingKeys(groupId).forEach(this::delete);
  }

  boolean mayHaveTopic(Uuid topicId) {
    return topicIds.contains(topicId);
  }

  /**
   * Deletes the committed and pending offsets of those {@code candidateIds} whose topic or
   * partition the image lacks.
   */
  void deleteTopics(Set<Uuid> candidateIds) {
    var keys = new LinkedHashSet<OffsetKey>();
    BiConsumer<OffsetKey, OffsetValue> collector =
        (key, value) -> {
          if (candidateIds.contains(value.topicId()) && isPartitionAbsent(key, value)) {
            keys.add(key);
          }
        };
    offsetsByGroup.values().forEach(offsets -> offsets.forEach(collector));
    pending.forEach((_, key, value) -> collector.accept(key, value));
    pending.forEach((_, key, value) -> {
      // A tombstone would also cancel an open transaction's offset in the re-created topic.
      if (!isPartitionAbsent(key, value)) {
        keys.remove(key);
      }
    });
    keys.forEach(this::delete);
    candidateIds.stream()
        .filter(id -> context.getMetadata().getTopic(id) == null)
        .forEach(topicIds::remove);
  }

  /**
   * Deletes the offsets of deleted topics, and old ones of topics that the group does not consume.
   */
  void expire(String groupId, Group group) {
    long nowMs = context.getExpiryClockMs(getRetentionMs());
    Optional<Set<String>> subscribed = group.findSubscribedTopics();
    var expired = new ArrayList<OffsetKey>();
    getOffsets(groupId)
        .forEach((key, value) -> {
          boolean isExpired =
              value.expireTimestamp() >= 0
                  ? nowMs >= value.expireTimestamp()
                  : nowMs - getRetentionMs() >= group.getRetentionStartMs(value.commitTimestamp());
          boolean isUnused = subscribed.isPresent() && !subscribed.get().contains(key.topic());
          if (isTopicDeleted(key, value) || (isUnused && isExpired)) {
            expired.add(key);
          }
        });
    // A tombstone would also cancel the value of an open transaction.
    expired.stream().filter(key -> !pending.getKeys().contains(key)).forEach(this::delete);
  }

  private List<OffsetKey> listPendingKeys(String groupId) {
    return pending.getKeys().stream().filter(key -> key.groupId().equals(groupId)).toList();
  }

  private ErrorCode createRecord(
      OffsetCommitRequest request,
      OffsetCommitRequest.Topic topic,
      OffsetCommitRequest.Partition partition,
      BiConsumer<OffsetKey, OffsetValue> sink) {
    String metadata = Objects.requireNonNullElse(partition.committedMetadata(), "");
    if (metadata.length()
        > Math.min(
            MAX_METADATA_LENGTH, context.getNumber(GroupSettings.OFFSET_METADATA_MAX_BYTES))) {
      return ErrorCode.OFFSET_METADATA_TOO_LARGE;
    }
    if (context.getMetadata().getTopic(topic.topicId()) == null) {
      // The topic was deleted after the request arrived.
      return ErrorCode.UNKNOWN_TOPIC_OR_PARTITION;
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
    sink.accept(key, value);
    return ErrorCode.NONE;
  }

  /** Returns whether the offset belongs to a topic that is gone, though its name may be back. */
  private boolean isTopicDeleted(OffsetKey key, OffsetValue value) {
    Topic topic = context.getMetadata().getTopic(key.topic());
    return topic == null
        || (!value.topicId().equals(Uuid.ZERO) && !value.topicId().equals(topic.id()));
  }

  /** A restore of the metadata can remove a partition from its topic. */
  private boolean isPartitionAbsent(OffsetKey key, OffsetValue value) {
    Topic topic = context.getMetadata().getTopic(key.topic());
    return topic == null || key.partition() >= topic.partitionCount() || isTopicDeleted(key, value);
  }

  private static long estimateBytes(OffsetKey key, String metadata) {
    return GroupMemory.PARTITION_BYTES
        + GroupMemory.estimateBytes(key.groupId(), key.topic(), metadata);
  }

  private Map<OffsetKey, OffsetValue> getOffsets(String groupId) {
    return offsetsByGroup.getOrDefault(groupId, Map.of());
  }
}
