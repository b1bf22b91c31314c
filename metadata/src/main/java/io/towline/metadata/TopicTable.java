package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.metadata.collection.IntTrie;
import io.towline.metadata.collection.KeyIndex;
import io.towline.metadata.collection.Owner;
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

  private Owner owner = new Owner();
  private IntTrie<Topic> topicsBySlot = IntTrie.createEmpty();
  private HashTrie<Uuid, Integer> slotsById = HashTrie.createEmpty();
  private HashTrie<String, Integer> slotsByName = HashTrie.createEmpty();

  /** Names that contain a period, by their form with underscores. */
  private HashTrie<String, List<String>> periodNames = HashTrie.createEmpty();

  private IntTrie<KeyIndex> keysByBroker = IntTrie.createEmpty();
  private IntTrie<KeyIndex> keysByCondition = IntTrie.createEmpty();
  private int nextSlot;
  private int partitionCount;
  private long sizeBytes;

  /** The topic that was stored last, which the next record most often concerns too. */
  private @Nullable Topic lastTopic;

  /** Returns a table with the same contents that can be changed independently. */
  TopicTable copy() {
    var copy = new TopicTable();
    copy.topicsBySlot = topicsBySlot;
    copy.slotsById = slotsById;
    copy.slotsByName = slotsByName;
    copy.periodNames = periodNames;
    copy.keysByBroker = keysByBroker;
    copy.keysByCondition = keysByCondition;
    copy.nextSlot = nextSlot;
    copy.partitionCount = partitionCount;
    copy.sizeBytes = sizeBytes;
    return copy;
  }

  /** Returns a copy that later changes to this table do not affect. */
  TopicTable freeze() {
    owner = new Owner();
    return copy();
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
    Integer slot = slotsById.get(id);
    return slot == null ? null : topicsBySlot.get(slot);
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
    return getIndex(keysByCondition, condition.getCode()).size();
  }

  int countPartitions(int brokerId) {
    return getIndex(keysByBroker, brokerId).size();
  }

  static long createKey(int slot, int index) {
    return (long) slot << Integer.SIZE | Integer.toUnsignedLong(index);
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
        Arrays.stream(keys)
            .filter(key -> hasReplica(key, brokerId) && matches(key, condition.getCode()))
            .toArray());
  }

  long[] listKeys(PartitionCondition condition) {
    return getIndex(keysByCondition, condition.getCode())
        .toArray(key -> matches(key, condition.getCode()));
  }

  long[] listKeys(int[] brokerIds) {
    long replicaCount = Arrays.stream(brokerIds).mapToLong(this::countPartitions).sum();
    if (replicaCount > partitionCount / MAX_SORTED_DIVISOR) {
      var keys = new LongArrayList(partitionCount);
      for (Topic topic : topicsBySlot) {
        for (int index = 0; index < topic.partitionCount(); index++) {
          keys.add(createKey(topic.slot(), index));
        }
      }
      return keys.toLongArray();
    }
    var keys = new LongArrayList((int) replicaCount);
    Arrays.stream(brokerIds).forEach(brokerId -> keys.addElements(keys.size(), listKeys(brokerId)));
    keys.unstableSort(null);
    return keys.toLongArray();
  }

  private long[] listKeys(int brokerId) {
    return getIndex(keysByBroker, brokerId).toArray(key -> hasReplica(key, brokerId));
  }

  /** Returns a list that resolves each of {@code keys} against this table when it is read. */
  private List<PartitionEntry> listPartitions(long[] keys) {
    return new AbstractList<>() {
      @Override
      public PartitionEntry get(int position) {
        return Objects.requireNonNull(findEntry(keys[position]));
      }

      @Override
      public int size() {
        return keys.length;
      }
    };
  }

  void replay(TopicRecord record) {
    if (slotsByName.containsKey(record.name()) || slotsById.containsKey(record.topicId())) {
      throw new ReplayException(
          "A topic with name %s or id %s already exists"
              .formatted(record.name(), record.topicId()));
    }
    Integer slot = nextSlot;
    nextSlot = Math.incrementExact(nextSlot);
    setTopic(slot, new Topic(record.name(), record.topicId(), slot, IntTrie.createEmpty()));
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
            IntTrie.createEmpty(),
            (index, _, partition) -> updateIndexes(topic, index, partition, null));
    partitionCount -= topic.partitionCount();
    slotsById = slotsById.with(owner, topic.id(), null);
    slotsByName = slotsByName.with(owner, topic.name(), null);
    updatePeriodNames(topic.name(), false);
    sizeBytes -= MetadataSize.estimateTopic(topic.name());
    return topic;
  }

  Partition replay(PartitionRecord record, Cluster cluster) {
    Topic topic = requireTopic(record.topicId());
    int index = record.partitionId();
    return setPartition(
        topic, index, topic.getPartition(index), Partition.fromRecord(record, cluster));
  }

  Partition replay(PartitionChangeRecord record, Cluster cluster) {
    Topic topic = requireTopic(record.topicId());
    Partition previous = topic.requirePartition(record.partitionId());
    return setPartition(topic, record.partitionId(), previous, previous.merge(record, cluster));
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
    for (IntTrie.Cursor<Partition> cursor = topic.partitions().iterator(); cursor.hasNext(); ) {
      Partition partition = cursor.next();
      if (partition.hasElr()) {
        setPartition(requireTopic(topic.id()), cursor.getKey(), partition, partition.clearElr());
      }
    }
  }

  private Topic requireTopic(Uuid id) {
    Topic topic = lastTopic != null && lastTopic.id().equals(id) ? lastTopic : getTopic(id);
    if (topic == null) {
      throw new ReplayException("Topic id %s does not exist".formatted(id));
    }
    return topic;
  }

  private Partition setPartition(
      Topic topic, int index, @Nullable Partition previous, Partition partition) {
    IntTrie<Partition> partitions = topic.partitions().with(owner, index, partition);
    if (partitions != topic.partitions()) {
      setTopic(topic.slot(), new Topic(topic.name(), topic.id(), topic.slot(), partitions));
    }
    partitionCount += previous == null ? 1 : 0;
    updateIndexes(topic, index, previous, partition);
    return partition;
  }

  private void setTopic(int slot, @Nullable Topic topic) {
    topicsBySlot = topicsBySlot.with(owner, slot, topic);
    lastTopic = topic;
  }

  private void updateIndexes(
      Topic topic, int index, @Nullable Partition previous, @Nullable Partition current) {
    sizeBytes += MetadataSize.estimatePartition(current) - MetadataSize.estimatePartition(previous);
    long key = createKey(topic.slot(), index);
    int[] previousReplicas = previous == null ? BrokerIds.NONE : previous.replicas();
    int[] currentReplicas = current == null ? BrokerIds.NONE : current.replicas();
    if (!Arrays.equals(previousReplicas, currentReplicas)) {
      updateBrokerIndexes(key, previousReplicas, currentReplicas, false);
      updateBrokerIndexes(key, currentReplicas, previousReplicas, true);
    }
    int currentBits = PartitionCondition.getMatchingBits(current);
    int changedBits = currentBits ^ PartitionCondition.getMatchingBits(previous);
    for (; changedBits != 0; changedBits &= changedBits - 1) {
      int code = Integer.numberOfTrailingZeros(changedBits);
      KeyIndex keys = getIndex(keysByCondition, code);
      keysByCondition =
          keysByCondition.with(
              owner,
              code,
              (currentBits & 1 << code) != 0
                  ? keys.add(owner, key)
                  : keys.remove(owner, code, other -> matches(other, code)));
    }
  }

  /** Adds or removes {@code key} for each of {@code brokerIds} that {@code excludedIds} lacks. */
  private void updateBrokerIndexes(long key, int[] brokerIds, int[] excludedIds, boolean isMember) {
    for (int position = 0; position < brokerIds.length; position++) {
      int brokerId = brokerIds[position];
      // An existing log may list a broker twice, which must count once.
      if (BrokerIds.contains(excludedIds, brokerId)
          || BrokerIds.indexOf(brokerIds, brokerId) < position) {
        continue;
      }
      KeyIndex previous = getIndex(keysByBroker, brokerId);
      KeyIndex keys =
          isMember
              ? previous.add(owner, key)
              : previous.remove(owner, brokerId, other -> hasReplica(other, brokerId));
      if (keys != previous) {
        keysByBroker = keysByBroker.with(owner, brokerId, keys.size() == 0 ? null : keys);
      }
    }
  }

  private static KeyIndex getIndex(IntTrie<KeyIndex> indexes, int indexId) {
    KeyIndex keys = indexes.get(indexId);
    return keys == null ? KeyIndex.EMPTY : keys;
  }

  private boolean hasReplica(long key, int brokerId) {
    Partition partition = findPartition(key);
    return partition != null && partition.hasReplica(brokerId);
  }

  private boolean matches(long key, int conditionCode) {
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
