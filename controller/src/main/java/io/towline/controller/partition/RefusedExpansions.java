package io.towline.controller.partition;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.PartitionKey;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.PeerVersion;
import java.util.HashMap;
import java.util.Map;

/**
 * The partition epochs in which a controller may have refused an ISR expansion to a leader that
 * takes the refusal as final. That leader commits without the replica, so a delayed copy of its
 * request must not add it.
 */
public final class RefusedExpansions {
  private final Map<PartitionKey, Integer> partitionEpochs = new HashMap<>();

  /** Begins a term as the active controller. A predecessor's refusal has left no record. */
  public void activate(MetadataView image) {
    partitionEpochs.clear();
    for (Broker broker : image.getBrokers()) {
      if (PeerCapabilities.supportsHandover(broker)) {
        continue;
      }
      for (PartitionEntry entry : image.getPartitionsOfBroker(broker.id())) {
        Partition partition = entry.partition();
        if (partition.leader() == broker.id()
            && partition.isr().length < partition.replicas().length) {
          recordRefusal(image, entry.topic().id(), entry.index(), partition);
        }
      }
    }
  }

  /**
   * Returns whether every controller that can succeed this one is known to run {@link #activate}.
   */
  static boolean isEnforcedByAllControllers(MetadataView image) {
    return PeerCapabilities.areAllControllersAtLeast(image.cluster(), PeerVersion.RELEASE_0_3);
  }

  void recordRefusal(MetadataView image, Uuid topicId, int index, Partition partition) {
    if (partitionEpochs.size() > 2 * image.partitionCount()) {
      partitionEpochs
          .keySet()
          .removeIf(key -> image.getPartition(key.topicId(), key.index()) == null);
    }
    partitionEpochs.put(new PartitionKey(topicId, index), partition.partitionEpoch());
  }

  boolean hasRefusal(Uuid topicId, int index, Partition partition) {
    return partitionEpochs.getOrDefault(new PartitionKey(topicId, index), -1)
        == partition.partitionEpoch();
  }
}
