package io.towline.metadata;

import io.towline.metadata.collection.HashTrie;
import io.towline.metadata.collection.IntTrie;
import io.towline.metadata.collection.LongTreeSet;
import io.towline.metadata.collection.Owner;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.ClearElrRecord;
import io.towline.protocol.metadata.PartitionChangeRecord;
import io.towline.protocol.metadata.PartitionRecord;
import io.towline.protocol.metadata.RemoveTopicRecord;
import io.towline.protocol.metadata.TopicRecord;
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
  private static final PartitionCondition[] CONDITIONS = PartitionCondition.values();

  private Owner owner = new Owner();
  private IntTrie<Topic> topicsBySlot = IntTrie.createEmpty();
  private HashTrie<Uuid, Integer> slotsById = HashTrie.createEmpty();
  private HashTrie<String, Integer> slotsByName = HashTrie.createEmpty();

  /** Names that contain a period, by their form with underscores. */
  private HashTrie<String, List<String>> periodNames = HashTrie.createEmpty();

  private IntTrie<LongTreeSet> keysByBroker = IntTrie.createEmpty();
  private IntTrie<LongTreeSet> keysByCondition = IntTrie.createEmpty();
  private int nextSlot;
  private int partitionCount;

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

  int partitionCount() {
    return partitionCount;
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
    return periodNames.getOrDefault(normalized, List.of()).stream()
        .filter(other -> !other.equals(name))
        .findFirst()
        .orElse(null);
  }

  LongTreeSet getKeys(int brokerId) {
    return Objects.requireNonNullElse(keysByBroker.get(brokerId), LongTreeSet.EMPTY);
  }

  LongTreeSet getKeys(PartitionCondition condition) {
    return Objects.requireNonNullElse(keysByCondition.get(getCode(condition)), LongTreeSet.EMPTY);
  }

  /** Returns a list that resolves each of {@code keys} against this table when it is read. */
  List<PartitionEntry> listPartitions(LongTreeSet keys) {
    long[] keyArray = keys.toArray();
    return new AbstractList<>() {
      @Override
      public PartitionEntry get(int position) {
        Topic topic =
            Objects.requireNonNull(topicsBySlot.get((int) (keyArray[position] >>> Integer.SIZE)));
        int index = (int) keyArray[position];
        return new PartitionEntry(topic, index, topic.requirePartition(index));
      }

      @Override
      public int size() {
        return keyArray.length;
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
    topicsBySlot =
        topicsBySlot.with(
            owner, slot, new Topic(record.name(), record.topicId(), slot, IntTrie.createEmpty()));
    slotsById = slotsById.with(record.topicId(), slot);
    slotsByName = slotsByName.with(record.name(), slot);
    updatePeriodNames(record.name(), true);
  }

  /** Returns the removed topic. */
  Topic replay(RemoveTopicRecord record) {
    Topic topic = requireTopic(record.topicId());
    topic
        .partitions()
        .streamKeys()
        .forEach(index -> updateIndexes(topic, index, topic.getPartition(index), null));
    partitionCount -= topic.partitionCount();
    topicsBySlot = topicsBySlot.with(owner, topic.slot(), null);
    slotsById = slotsById.with(topic.id(), null);
    slotsByName = slotsByName.with(topic.name(), null);
    updatePeriodNames(topic.name(), false);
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
    boolean clearsAll = record.topicName().isEmpty();
    if (!clearsAll && !slotsByName.containsKey(record.topicName())) {
      throw new ReplayException("Topic %s does not exist".formatted(record.topicName()));
    }
    for (PartitionEntry entry : listPartitions(getKeys(PartitionCondition.HAS_ELR))) {
      if (clearsAll || entry.topic().name().equals(record.topicName())) {
        setPartition(entry.topic(), entry.index(), entry.partition(), entry.partition().clearElr());
      }
    }
  }

  private Topic requireTopic(Uuid id) {
    Topic topic = getTopic(id);
    if (topic == null) {
      throw new ReplayException("Topic id %s does not exist".formatted(id));
    }
    return topic;
  }

  private Partition setPartition(
      Topic topic, int index, @Nullable Partition previous, Partition partition) {
    IntTrie<Partition> partitions = topic.partitions().with(owner, index, partition);
    if (partitions != topic.partitions()) {
      topicsBySlot =
          topicsBySlot.with(
              owner, topic.slot(), new Topic(topic.name(), topic.id(), topic.slot(), partitions));
    }
    partitionCount += previous == null ? 1 : 0;
    updateIndexes(topic, index, previous, partition);
    return partition;
  }

  private void updateIndexes(
      Topic topic, int index, @Nullable Partition previous, @Nullable Partition current) {
    long key = (long) topic.slot() << Integer.SIZE | Integer.toUnsignedLong(index);
    int[] previousReplicas = previous == null ? BrokerIds.NONE : previous.replicas();
    int[] currentReplicas = current == null ? BrokerIds.NONE : current.replicas();
    if (!Arrays.equals(previousReplicas, currentReplicas)) {
      for (int brokerId : previousReplicas) {
        if (!BrokerIds.contains(currentReplicas, brokerId)) {
          keysByBroker = updateIndex(keysByBroker, brokerId, key, false);
        }
      }
      for (int brokerId : currentReplicas) {
        if (!BrokerIds.contains(previousReplicas, brokerId)) {
          keysByBroker = updateIndex(keysByBroker, brokerId, key, true);
        }
      }
    }
    for (PartitionCondition condition : CONDITIONS) {
      boolean matches = current != null && condition.matches(current);
      if (matches != (previous != null && condition.matches(previous))) {
        keysByCondition = updateIndex(keysByCondition, getCode(condition), key, matches);
      }
    }
  }

  private IntTrie<LongTreeSet> updateIndex(
      IntTrie<LongTreeSet> sets, int setId, long key, boolean isMember) {
    LongTreeSet previous = Objects.requireNonNullElse(sets.get(setId), LongTreeSet.EMPTY);
    LongTreeSet keys = isMember ? previous.with(owner, key) : previous.without(owner, key);
    return keys == previous ? sets : sets.with(owner, setId, keys.size() == 0 ? null : keys);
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
      periodNames = periodNames.with(normalized, names.isEmpty() ? null : List.copyOf(names));
    }
  }

  @SuppressWarnings("EnumOrdinal") // The code never leaves this process.
  private static int getCode(PartitionCondition condition) {
    return condition.ordinal();
  }
}
