package io.towline.controller.partition;

import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.protocol.Uuid;
import java.util.HashMap;
import java.util.Map;

/**
 * The partition epochs in which this process has refused an ISR expansion to a leader that takes
 * the refusal as final. That leader commits without the replica, so a delayed copy of its request
 * must not add it. The entries outlast a term, as the connection of such a copy does.
 */
final class RefusedExpansions {
  private record Key(Uuid topicId, int index) {}

  private final Map<Key, Integer> partitionEpochs = new HashMap<>();

  void recordRefusal(MetadataView image, Uuid topicId, int index, Partition partition) {
    if (partitionEpochs.size() > 2 * image.partitionCount()) {
      partitionEpochs.keySet().removeIf(key -> image.getPartition(key.topicId, key.index) == null);
    }
    partitionEpochs.put(new Key(topicId, index), partition.partitionEpoch());
  }

  boolean hasRefusal(Uuid topicId, int index, Partition partition) {
    return partitionEpochs.getOrDefault(new Key(topicId, index), -1) == partition.partitionEpoch();
  }
}
