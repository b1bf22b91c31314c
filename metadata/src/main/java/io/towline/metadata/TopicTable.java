package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.metadata.collection.IntTrie;
import io.towline.metadata.collection.KeyIndex;
import io.towline.metadata.collection.Owner;
import io.towline.metadata.collection.Varints;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ClearElrRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.TopicRecord;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The topics and the indexes of their partitions. An image's table never changes; a builder changes
 * its own {@link #copy}.
 *
 * <p>Topics are stored by slot, so a partition change leaves the maps by name and id untouched. The
 * indexes hold {@code slot << 32 | partition index}.
 */
final class TopicTable {
  /**
   * Above this fraction of all partitions, sorting keys costs more than visiting all partitions.
   */
  private static final int MAX_SORTED_DIVISOR = 8;

  private final PartitionIndexes indexes;
  private Owner owner = new Owner();
  private IntTrie<Topic> topicsBySlot = IntTrie.createEmpty();
  private HashTrie<Uuid, Integer> slotsById = HashTrie.createEmpty();
  private HashTrie<String, Integer> slotsByName = HashTrie.createEmpty();

  /** Names that contain a period, by their form with underscores. */
  private HashTrie<String, List<String>> periodNames = HashTrie.createEmpty();

  /** Spares the cache misses of {@code slotsById}. */
  private SlotHints slotHints = new SlotHints(0);

  /** What each new topic starts with, or null before the first. */
  private @Nullable Partitions noPartitions;

  private @Nullable Varints encodingBuffer;
  private int nextSlot;
  private int partitionCount;
  private long sizeBytes;

  /** The topic that was stored last, which the next record most often concerns too. */
  private @Nullable Topic lastTopic;

  /** See {@link PartitionIndexes} for {@code localBrokerId}. */
  TopicTable(int localBrokerId) {
    indexes = new PartitionIndexes(this, localBrokerId);
  }

  private TopicTable(TopicTable source) {
    indexes = new PartitionIndexes(this, source.indexes);
    topicsBySlot = source.topicsBySlot;
    slotsById = source.slotsById;
    slotsByName = source.slotsByName;
    periodNames = source.periodNames;
    slotHints = source.slotHints;
    noPartitions = source.noPartitions;
    nextSlot = source.nextSlot;
    partitionCount = source.partitionCount;
    sizeBytes = source.sizeBytes;
  }

  /** Returns a table with the same contents that can be changed independently. */
  TopicTable copy() {
    return new TopicTable(this);
  }

  /** See {@link PartitionIndexes#findChangedTopicIds}. */
  @Nullable Set<Uuid> findChangedTopicIds(TopicTable previous, int brokerId) {
    return indexes.findChangedTopicIds(previous.indexes, brokerId);
  }

  /** Returns a copy that later changes to this table do not affect. */
  TopicTable freeze() {
    owner = new Owner();
    return copy();
  }

  int getNextSlot() {
    return nextSlot;
  }

  IntTrie<Topic> topicsBySlot() {
    return topicsBySlot;
  }

  /** Returns true only if both tables have the same topic ids. It takes constant time. */
  @SuppressWarnings("ReferenceEquality") // Only a creation or a deletion replaces the map.
  boolean sharesTopicIds(TopicTable other) {
    return slotsById == other.slotsById;
  }

  int partitionCount() {
    return partitionCount;
  }

  long sizeBytes() {
    return sizeBytes;
  }

  @Nullable Topic getTopic(Uuid id) {
    Topic hinted = topicsBySlot.get(slotHints.findSlot(id));
    if (hinted != null && hinted.id().equals(id)) {
      return hinted;
    }
    Integer slot = slotsById.get(id);
    if (slot == null) {
      return null;
    }
    slotHints.addSlot(id, slot);
    return topicsBySlot.get(slot);
  }

  /** See {@link SlotHints#findSlot}. */
  int findProbableSlot(Uuid id) {
    return slotHints.findSlot(id);
  }

  @Nullable Topic getTopic(String name) {
    Integer slot = slotsByName.get(name);
    return slot == null ? null : topicsBySlot.get(slot);
  }

  @Nullable String findCollidingName(String name) {
    String normalized = name.replace('.', '_');
    if (!normalized.equals(name) && slotsByName.containsKey(normalized)) {
      return normalized;
    }
    for (String other : periodNames.getOrDefault(normalized, List.of())) {
      if (!other.equals(name)) {
        return other;
      }
    }
    return null;
  }

  int countPartitions(PartitionCondition condition) {
    return indexes.countPartitions(condition);
  }

  int countPartitions(int brokerId) {
    KeyIndex keys = indexes.findKeys(brokerId);
    return keys == null ? listKeys(brokerId).length : keys.size();
  }

  static long createKey(int slot, int index) {
    return (long) slot << Integer.SIZE | Integer.toUnsignedLong(index);
  }

  @Nullable Varints findEncodedPartition(long key) {
    Topic topic = topicsBySlot.get((int) (key >>> Integer.SIZE));
    return topic == null ? null : topic.partitions().findEncoded((int) key);
  }

  @Nullable PartitionEntry findEntry(long key) {
    Topic topic = topicsBySlot.get((int) (key >>> Integer.SIZE));
    Partition partition = topic == null ? null : topic.getPartition((int) key);
    return topic == null || partition == null
        ? null
        : new PartitionEntry(topic, (int) key, partition);
  }

  List<PartitionEntry> listPartitions(int brokerId) {
    return listPartitions(listKeys(brokerId));
  }

  List<PartitionEntry> listPartitions(PartitionCondition condition) {
    return listPartitions(listKeys(condition));
  }

  List<PartitionEntry> listPartitions(int brokerId, PartitionCondition condition) {
    long[] keys =
        countPartitions(condition) < countPartitions(brokerId)
            ? listKeys(condition)
            : listKeys(brokerId);
    return listPartitions(
        createFilter(key -> hasReplica(key, brokerId) && matches(key, condition.getCode()))
            .filterKeys(keys));
  }

  long[] listKeys(PartitionCondition condition) {
    return listKeys(indexes.findKeys(condition), key -> matches(key, condition.getCode()));
  }

  long[] listKeys(int[] brokerIds) {
    long replicaCount = Arrays.stream(brokerIds).mapToLong(this::countPartitions).sum();
    if (replicaCount > partitionCount / MAX_SORTED_DIVISOR) {
      return listAllKeys();
    }
    var keys = new LongArrayList((int) replicaCount);
    Arrays.stream(brokerIds).forEach(brokerId -> keys.addElements(keys.size(), listKeys(brokerId)));
    keys.unstableSort(null);
    return keys.toLongArray();
  }

  /** Allocates once, since a growing list of a million keys would delay the caller's thread. */
  private long[] listAllKeys() {
    var keys = new long[partitionCount];
    int keyCount = 0;
    for (Topic topic : topicsBySlot) {
      for (int index = 0; index < topic.partitionCount(); index++) {
        keys[keyCount++] = createKey(topic.slot(), index);
      }
    }
    return keys;
  }

  private long[] listKeys(int brokerId) {
    return listKeys(indexes.findKeys(brokerId), key -> hasReplica(key, brokerId));
  }

  /** Tests every partition if {@code index} is null. */
  private long[] listKeys(@Nullable KeyIndex index, LongPredicate isMember) {
    if (index != null) {
      return index.toArray(createFilter(isMember));
    }
    var keys = new LongArrayList();
    for (Topic topic : topicsBySlot) {
      for (int position = 0; position < topic.partitionCount(); position++) {
        long key = createKey(topic.slot(), position);
        if (isMember.test(key)) {
          keys.add(key);
        }
      }
    }
    return keys.toLongArray();
  }

  /** Returns a list that resolves each of {@code keys} against this table when it is read. */
  private List<PartitionEntry> listPartitions(long[] keys) {
    return new AbstractList<>() {
      @Override
      public PartitionEntry get(int position) {
        prefetchBlock(keys, position);
        return Objects.requireNonNull(findEntry(keys[position]));
      }

      @Override
      public int size() {
        return keys.length;
      }
    };
  }

  /** Returns a filter that prefetches the partitions for {@code isMember}. */
  KeyIndex.MemberFilter createFilter(LongPredicate isMember) {
    return keys -> {
      var members = new LongArrayList(keys.length);
      for (int position = 0; position < keys.length; position++) {
        prefetchBlock(keys, position);
        if (isMember.test(keys[position])) {
          members.add(keys[position]);
        }
      }
      return members.toLongArray();
    };
  }

  /** Prefetches the block of {@code keys} that starts at {@code position}, if one does. */
  void prefetchBlock(long[] keys, int position) {
    if (position % PartitionPrefetcher.BLOCK_KEY_COUNT == 0) {
      PartitionPrefetcher.prefetchKeys(
          topicsBySlot,
          keys,
          position,
          Math.min(keys.length, position + PartitionPrefetcher.BLOCK_KEY_COUNT));
    }
  }

  void replay(TopicRecord record) {
    if (slotsByName.containsKey(record.name()) || slotsById.containsKey(record.topicId())) {
      throw new ReplayException(
          "A topic with name %s or id %s already exists"
              .formatted(record.name(), record.topicId()));
    }
    Integer slot = nextSlot;
    nextSlot = Math.incrementExact(nextSlot);
    if (noPartitions == null) {
      noPartitions = Partitions.createEmpty(new DirectoryCodes());
    }
    setTopic(slot, new Topic(record.name(), record.topicId(), slot, noPartitions));
    if (slotHints.hasCapacity(topicsBySlot.size())) {
      slotHints.addSlot(record.topicId(), slot);
    } else {
      slotHints = new SlotHints(topicsBySlot.size());
      topicsBySlot.forEach(topic -> slotHints.addSlot(topic.id(), topic.slot()));
    }
    slotsById = slotsById.with(owner, record.topicId(), slot);
    slotsByName = slotsByName.with(owner, record.name(), slot);
    updatePeriodNames(record.name(), true);
    sizeBytes += MetadataSize.estimateTopic(record.name());
  }

  /** Returns the removed topic. */
  Topic replay(RemoveTopicRecord record) {
    Topic topic = requireTopic(record.topicId());
    // The indexes ask this table which partitions remain, so the topic goes first.
    setTopic(topic.slot(), null);
    topic
        .partitions()
        .compareWith(
            topic.partitions().clear(),
            (index, _, partition) -> updateIndexes(topic, index, partition, null));
    indexes.removeTopic(owner, topic);
    partitionCount -= topic.partitionCount();
    slotsById = slotsById.with(owner, topic.id(), null);
    slotsByName = slotsByName.with(owner, topic.name(), null);
    updatePeriodNames(topic.name(), false);
    sizeBytes -= MetadataSize.estimateTopic(topic.name());
    return topic;
  }

  Partition replay(PartitionRecord record) {
    Topic topic = requireTopic(record.topicId());
    int index = record.partitionId();
    return setPartition(topic, index, topic.getPartition(index), Partition.fromRecord(record));
  }

  Partition replay(PartitionChangeRecord record) {
    Topic topic = requireTopic(record.topicId());
    Partition previous = topic.requirePartition(record.partitionId());
    return setPartition(topic, record.partitionId(), previous, previous.merge(record));
  }

  boolean hasAllIndexes() {
    return indexes.getLocalBrokerId() == PartitionIndexes.ALL_BROKERS;
  }

  /** See {@link ForeignChanges}. Returns false if it has changed nothing. */
  boolean tryReplayForeign(EncodedChange change) {
    Topic topic = findTopic(change.getTopicId());
    if (topic == null) {
      return false;
    }
    Varints buffer = getEncodingBuffer();
    PartitionEncoding.Merge merge =
        topic.partitions().tryMerge(change, indexes.getLocalBrokerId(), buffer);
    if (merge == null) {
      return false;
    }
    setPartitions(topic, topic.partitions().with(change.getIndex(), buffer));
    sizeBytes += MetadataSize.REPLICA_BYTES * merge.addedReplicaCount();
    indexes.updateConditions(
        owner,
        createKey(topic.slot(), change.getIndex()),
        merge.previousConditions(),
        merge.conditions());
    return true;
  }

  void replay(ClearElrRecord record) {
    if (record.topicName().isEmpty()) {
      for (PartitionEntry entry : listPartitions(PartitionCondition.HAS_ELR)) {
        setPartition(entry.topic(), entry.index(), entry.partition(), entry.partition().clearElr());
      }
      return;
    }
    Topic topic = getTopic(record.topicName());
    if (topic == null) {
      throw new ReplayException("Topic %s does not exist".formatted(record.topicName()));
    }
    for (int index = 0; index < topic.partitions().getIndexLimit(); index++) {
      Partition partition = topic.getPartition(index);
      if (partition != null && partition.hasElr()) {
        setPartition(requireTopic(topic.id()), index, partition, partition.clearElr());
      }
    }
  }

  private @Nullable Topic findTopic(Uuid id) {
    return lastTopic != null && lastTopic.id().equals(id) ? lastTopic : getTopic(id);
  }

  private Topic requireTopic(Uuid id) {
    Topic topic = findTopic(id);
    if (topic == null) {
      throw new ReplayException("Topic id %s does not exist".formatted(id));
    }
    return topic;
  }

  private Partition setPartition(
      Topic topic, int index, @Nullable Partition previous, Partition partition) {
    setPartitions(topic, topic.partitions().with(index, partition, getEncodingBuffer()));
    partitionCount += previous == null ? 1 : 0;
    updateIndexes(topic, index, previous, partition);
    return partition;
  }

  private Varints getEncodingBuffer() {
    if (encodingBuffer == null) {
      encodingBuffer = new Varints();
    }
    return encodingBuffer;
  }

  private void setPartitions(Topic topic, Partitions partitions) {
    setTopic(topic.slot(), new Topic(topic.name(), topic.id(), topic.slot(), partitions));
  }

  private void setTopic(int slot, @Nullable Topic topic) {
    topicsBySlot = topicsBySlot.with(owner, slot, topic);
    lastTopic = topic;
  }

  private void updateIndexes(
      Topic topic, int index, @Nullable Partition previous, @Nullable Partition current) {
    sizeBytes += MetadataSize.estimatePartition(current) - MetadataSize.estimatePartition(previous);
    indexes.updatePartition(owner, topic, index, previous, current);
  }

  boolean hasReplica(long key, int brokerId) {
    Topic topic = topicsBySlot.get((int) (key >>> Integer.SIZE));
    return topic != null && topic.partitions().hasReplica((int) key, brokerId);
  }

  boolean matches(long key, int conditionCode) {
    return (PartitionCondition.getMatchingBits(findPartition(key)) & 1 << conditionCode) != 0;
  }

  private @Nullable Partition findPartition(long key) {
    Topic topic = topicsBySlot.get((int) (key >>> Integer.SIZE));
    return topic == null ? null : topic.getPartition((int) key);
  }

  private void updatePeriodNames(String name, boolean exists) {
    String normalized = name.replace('.', '_');
    if (!normalized.equals(name)) {
      var names = new ArrayList<>(periodNames.getOrDefault(normalized, List.of()));
      if (exists) {
        names.add(name);
      } else {
        names.remove(name);
      }
      periodNames =
          periodNames.with(owner, normalized, names.isEmpty() ? null : List.copyOf(names));
    }
  }
}
