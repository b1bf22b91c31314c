package io.towline.controller.partition;

import io.towline.controller.engine.Task;
import io.towline.controller.operation.Priority;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.Topic;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.PeerVersion;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The partition epochs in which a controller may have refused an ISR expansion to a leader that
 * takes the refusal as final. That leader commits without the replica, so a delayed copy of its
 * request must not add it.
 */
public final class RefusedExpansions {
  private static final int MAX_VISITS_PER_STEP = 5_000;
  private static final int NO_EPOCH = -1;

  private final Map<PartitionKey, Integer> partitionEpochs = new HashMap<>();

  /** The state at the start of the term, until {@link #copyRefusals} has visited all of it. */
  private @Nullable MetadataImage inheritedImage;

  private Iterator<Topic> unvisitedTopics = Collections.emptyIterator();

  /** Begins a term as the active controller. A predecessor's refusal has left no record. */
  public void activate(MetadataImage image) {
    partitionEpochs.clear();
    boolean isAffected = !image.getBrokers().stream().allMatch(PeerCapabilities::supportsHandover);
    inheritedImage = isAffected ? image : null;
    unvisitedTopics = isAffected ? image.getTopics().iterator() : Collections.emptyIterator();
  }

  public void deactivate() {
    activate(MetadataImage.EMPTY);
  }

  /** Returns a task that releases the image of {@link #activate}. */
  public Task createTask() {
    return new Task("copy inherited refusals", Priority.NORMAL, _ -> copyRefusals());
  }

  /** Returns whether topics remain. */
  private boolean copyRefusals() {
    for (int visitCount = 0; visitCount < MAX_VISITS_PER_STEP && unvisitedTopics.hasNext(); ) {
      Topic topic = unvisitedTopics.next();
      for (int index = 0; index < topic.partitionCount(); index++, visitCount++) {
        int epoch = findInheritedEpoch(topic.id(), index);
        if (epoch != NO_EPOCH) {
          partitionEpochs.putIfAbsent(new PartitionKey(topic.id(), index), epoch);
        }
      }
    }
    if (!unvisitedTopics.hasNext()) {
      inheritedImage = null;
      unvisitedTopics = Collections.emptyIterator();
    }
    return inheritedImage != null;
  }

  private int findInheritedEpoch(Uuid topicId, int index) {
    MetadataImage image = inheritedImage;
    Partition partition = image == null ? null : image.getPartition(topicId, index);
    if (image == null
        || partition == null
        || partition.isr().length >= partition.replicas().length) {
      return NO_EPOCH;
    }
    Broker leader = image.getBroker(partition.leader());
    return leader == null || PeerCapabilities.supportsHandover(leader)
        ? NO_EPOCH
        : partition.partitionEpoch();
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
    return partitionEpochs.getOrDefault(
            new PartitionKey(topicId, index), findInheritedEpoch(topicId, index))
        == partition.partitionEpoch();
  }
}
