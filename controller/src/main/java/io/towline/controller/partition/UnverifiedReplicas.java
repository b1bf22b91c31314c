package io.towline.controller.partition;

import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import java.util.HashMap;
import java.util.Map;

/**
 * The replicas that left the ISR or the ELR only because their broker could not verify its disk,
 * while the partition was below its minimum ISR. Each has every committed record unless its disk
 * lost some.
 *
 * <p>Only the active controller's memory holds this: a stock controller would treat any id in
 * {@code lastKnownElr} as the last leader. After a failover, a comparison needs more replicas
 * instead.
 */
final class UnverifiedReplicas {
  /** Valid while the partition equals {@code state}, so a ClearElrRecord invalidates it. */
  private record Entry(Partition state, int[] brokerIds) {}

  private final Map<PartitionKey, Entry> entries = new HashMap<>();

  boolean isEmpty() {
    return entries.isEmpty();
  }

  int[] getBrokerIds(PartitionKey key, Partition state) {
    Entry entry = entries.get(key);
    return entry != null && entry.state.equals(state) ? entry.brokerIds : BrokerIds.NONE;
  }

  void setBrokerIds(PartitionKey key, Partition state, int[] brokerIds) {
    if (brokerIds.length == 0) {
      entries.remove(key);
    } else {
      entries.put(key, new Entry(state, brokerIds));
    }
  }

  void removeDeletedTopics(MetadataView image) {
    entries.keySet().removeIf(key -> image.getTopic(key.topicId()) == null);
  }

  void clear() {
    entries.clear();
  }
}
