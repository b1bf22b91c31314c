package io.towline.metadata;

import io.towline.metadata.collection.IntTrie;
import io.towline.metadata.collection.KeyIndex;
import io.towline.metadata.collection.Owner;
import io.towline.protocol.Uuid;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The keys of one {@link TopicTable}'s partitions, by broker and by {@link PartitionCondition}.
 *
 * <p>A node without the controller role indexes only its own replicas, so that the changes of other
 * partitions cost it nothing here. A query without an index returns null, and the table scans.
 */
final class PartitionIndexes {
  static final int ALL_BROKERS = -1;

  /** Each change of a local replica creates one, which is recognized by its identity. */
  private record LocalChange(Uuid topicId) {}

  private final TopicTable table;
  private final int localBrokerId;
  private final int[] conditionCounts;
  private IntTrie<KeyIndex> keysByBroker = IntTrie.createEmpty();
  private IntTrie<KeyIndex> keysByCondition = IntTrie.createEmpty();
  private IntTrie<LocalChange> localChangesBySlot = IntTrie.createEmpty();

  PartitionIndexes(TopicTable table, int localBrokerId) {
    this.table = table;
    this.localBrokerId = localBrokerId;
    conditionCounts = new int[PartitionCondition.values().length];
  }

  /**
   * Creates the indexes of {@code table}, which has the same contents as that of {@code source}.
   */
  PartitionIndexes(TopicTable table, PartitionIndexes source) {
    this.table = table;
    localBrokerId = source.localBrokerId;
    conditionCounts = source.conditionCounts.clone();
    keysByBroker = source.keysByBroker;
    keysByCondition = source.keysByCondition;
    localChangesBySlot = source.localChangesBySlot;
  }

  int getLocalBrokerId() {
    return localBrokerId;
  }

  int countPartitions(PartitionCondition condition) {
    return conditionCounts[condition.getCode()];
  }

  @Nullable KeyIndex findKeys(int brokerId) {
    return isIndexed(brokerId) ? getIndex(keysByBroker, brokerId) : null;
  }

  @Nullable KeyIndex findKeys(PartitionCondition condition) {
    return localBrokerId == ALL_BROKERS || countPartitions(condition) == 0
        ? getIndex(keysByCondition, condition.getCode())
        : null;
  }

  /** Returns the topics in which a replica of {@code brokerId} may differ, or null if unknown. */
  @Nullable Set<Uuid> findChangedTopicIds(PartitionIndexes previous, int brokerId) {
    if (brokerId != localBrokerId || brokerId != previous.localBrokerId) {
      return null;
    }
    var topicIds = new LinkedHashSet<Uuid>();
    // A snapshot assigns new slots, so both sides count.
    localChangesBySlot.compareWith(
        previous.localChangesBySlot,
        (_, before, after) -> {
          if (before != null) {
            topicIds.add(before.topicId());
          }
          if (after != null) {
            topicIds.add(after.topicId());
          }
        });
    return topicIds;
  }

  /** The table must already have {@code current}. */
  void updatePartition(
      Owner owner,
      Topic topic,
      int index,
      @Nullable Partition previous,
      @Nullable Partition current) {
    long key = TopicTable.createKey(topic.slot(), index);
    int[] previousReplicas = previous == null ? BrokerIds.NONE : previous.replicas();
    int[] currentReplicas = current == null ? BrokerIds.NONE : current.replicas();
    boolean isLocal =
        BrokerIds.contains(previousReplicas, localBrokerId)
            || BrokerIds.contains(currentReplicas, localBrokerId);
    if (isLocal) {
      localChangesBySlot =
          localChangesBySlot.with(owner, topic.slot(), new LocalChange(topic.id()));
    }
    if ((isLocal || localBrokerId == ALL_BROKERS)
        && !Arrays.equals(previousReplicas, currentReplicas)) {
      updateBrokers(owner, key, previousReplicas, currentReplicas, false);
      updateBrokers(owner, key, currentReplicas, previousReplicas, true);
    }
    updateConditions(
        owner,
        key,
        PartitionCondition.getMatchingBits(previous),
        PartitionCondition.getMatchingBits(current));
  }

  void updateConditions(Owner owner, long key, int previousBits, int currentBits) {
    int changedBits = previousBits ^ currentBits;
    for (; changedBits != 0; changedBits &= changedBits - 1) {
      int code = Integer.numberOfTrailingZeros(changedBits);
      boolean isMember = (currentBits & 1 << code) != 0;
      conditionCounts[code] += isMember ? 1 : -1;
      if (localBrokerId == ALL_BROKERS) {
        updateCondition(owner, key, code, isMember);
      }
    }
  }

  /** Follows the removal of the topic's partitions. */
  void removeTopic(Owner owner, Topic topic) {
    if (localChangesBySlot.get(topic.slot()) != null) {
      localChangesBySlot = localChangesBySlot.with(owner, topic.slot(), null);
    }
  }

  private void updateCondition(Owner owner, long key, int code, boolean isMember) {
    KeyIndex keys = getIndex(keysByCondition, code);
    keysByCondition =
        keysByCondition.with(
            owner,
            code,
            isMember
                ? keys.add(owner, key)
                : keys.remove(
                    owner, code, table.createFilter(other -> table.matches(other, code))));
  }

  /** Adds or removes {@code key} for each of {@code brokerIds} that {@code excludedIds} lacks. */
  private void updateBrokers(
      Owner owner, long key, int[] brokerIds, int[] excludedIds, boolean isMember) {
    for (int position = 0; position < brokerIds.length; position++) {
      int brokerId = brokerIds[position];
      // An existing log may list a broker twice, which must count once.
      if (!isIndexed(brokerId)
          || BrokerIds.contains(excludedIds, brokerId)
          || BrokerIds.indexOf(brokerIds, brokerId) < position) {
        continue;
      }
      KeyIndex previous = getIndex(keysByBroker, brokerId);
      KeyIndex keys =
          isMember
              ? previous.add(owner, key)
              : previous.remove(
                  owner, brokerId, table.createFilter(other -> table.hasReplica(other, brokerId)));
      if (keys != previous) {
        keysByBroker = keysByBroker.with(owner, brokerId, keys.size() == 0 ? null : keys);
      }
    }
  }

  private boolean isIndexed(int brokerId) {
    return localBrokerId == ALL_BROKERS || brokerId == localBrokerId;
  }

  private static KeyIndex getIndex(IntTrie<KeyIndex> indexes, int indexId) {
    KeyIndex keys = indexes.get(indexId);
    return keys == null ? KeyIndex.EMPTY : keys;
  }
}
