package io.towline.controller.partition;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionKey;
import io.towline.protocol.Uuid;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The leader epoch in which each replica outside the ISR was last a member, if it left during this
 * controller's term. It has taken part in no commit of a later epoch.
 */
final class LastIsrEpochs {
  /** By topic id and {@link #createKey}. A zone's failure adds an entry for every partition. */
  private final Map<Uuid, Long2IntOpenHashMap> epochsByTopicId = new HashMap<>();

  void recordChange(PartitionKey key, Partition previous, int[] replicas, int[] isr) {
    Long2IntOpenHashMap epochs = epochsByTopicId.get(key.topicId());
    for (int brokerId : previous.replicas()) {
      if (BrokerIds.contains(isr, brokerId) || !BrokerIds.contains(replicas, brokerId)) {
        if (epochs != null) {
          epochs.remove(createKey(key, brokerId));
        }
      } else if (previous.isInIsr(brokerId)) {
        if (epochs == null) {
          epochs = new Long2IntOpenHashMap(1);
          epochsByTopicId.put(key.topicId(), epochs);
        }
        epochs.put(createKey(key, brokerId), previous.leaderEpoch());
      }
    }
    if (epochs != null && epochs.isEmpty()) {
      epochsByTopicId.remove(key.topicId());
    }
  }

  /** Returns {@link Integer#MAX_VALUE} if the epoch is unknown. */
  int getLastIsrEpoch(PartitionKey key, int brokerId) {
    Long2IntOpenHashMap epochs = epochsByTopicId.get(key.topicId());
    return epochs == null
        ? Integer.MAX_VALUE
        : epochs.getOrDefault(createKey(key, brokerId), Integer.MAX_VALUE);
  }

  /**
   * Returns an upper bound of the last leader epoch in which {@code partition} committed a record.
   * A replica outside the ISR stays in {@code completeIds} only while no leader can commit.
   */
  int findLastCommitEpoch(PartitionKey key, Partition partition, int[] completeIds) {
    int epoch =
        partition.hasLeader()
            ? partition.leaderEpoch()
            : partition.leaderEpoch() - 1 - partition.countBlockedEpochs();
    for (int brokerId : completeIds) {
      epoch = Math.min(epoch, getLastIsrEpoch(key, brokerId));
    }
    return epoch;
  }

  void removeTopics(Predicate<Uuid> topicIdFilter) {
    epochsByTopicId.keySet().removeIf(topicIdFilter);
  }

  private static long createKey(PartitionKey key, int brokerId) {
    return (long) brokerId << Integer.SIZE | key.index();
  }
}
