package io.towline.metadata;

import io.towline.protocol.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * A topic and its partitions.
 *
 * @param slot the topic's key in this node's tables; it follows creation order and is not logged
 */
public record Topic(String name, Uuid id, int slot, Partitions partitions) {
  /** Returns the number of partitions. Their indexes are 0 to this number, exclusive. */
  public int partitionCount() {
    return partitions.size();
  }

  public @Nullable Partition getPartition(int index) {
    return partitions.get(index);
  }

  /** Returns a partition that is known to exist. */
  public Partition requirePartition(int index) {
    Partition partition = partitions.get(index);
    if (partition == null) {
      throw new ReplayException("Topic %s has no partition %d".formatted(name, index));
    }
    return partition;
  }
}
