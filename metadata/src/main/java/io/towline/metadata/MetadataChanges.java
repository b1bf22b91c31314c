package io.towline.metadata;

import io.towline.protocol.Uuid;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The differences between two images. They are found by skipping shared structure, so the cost
 * follows the size of the change, and a consumer may skip any number of intermediate images.
 */
public record MetadataChanges(MetadataImage previous, MetadataImage current) {
  /** Receives one partition that was created, changed or deleted. */
  @FunctionalInterface
  public interface PartitionVisitor {
    /**
     * Visits one partition.
     *
     * @param topic the current topic, or the previous one if it was deleted
     * @param previous null if the partition is new
     * @param current null if the partition was deleted
     */
    void visit(Topic topic, int index, @Nullable Partition previous, @Nullable Partition current);
  }

  /** Visits the partitions of deleted topics first, since a new topic may reuse a name. */
  public void visitPartitions(PartitionVisitor visitor) {
    visitTopics(getChangedTopics(), visitor);
  }

  /** Like {@link #visitPartitions}, for those that had or have a replica on {@code brokerId}. */
  public void visitReplicas(int brokerId, PartitionVisitor visitor) {
    Set<Uuid> topicIds = current.topicTable.findChangedTopicIds(previous.topicTable, brokerId);
    List<Topic> topics = topicIds == null ? getChangedTopics() : new ArrayList<>();
    for (Uuid topicId : topicIds == null ? Set.<Uuid>of() : topicIds) {
      Topic topic = current.getTopic(topicId);
      if (topic != null) {
        topics.add(topic);
      }
    }
    visitTopics(
        topics,
        (topic, index, before, after) -> {
          if ((before != null && before.hasReplica(brokerId))
              || (after != null && after.hasReplica(brokerId))) {
            visitor.visit(topic, index, before, after);
          }
        });
  }

  public List<Topic> getDeletedTopics() {
    return findAddedTopics(current, previous);
  }

  public List<Topic> getCreatedTopics() {
    return findAddedTopics(previous, current);
  }

  /** Returns the topics that are new or may have changed partitions: after a snapshot, all. */
  public List<Topic> getChangedTopics() {
    return findUnsharedTopics(previous, current);
  }

  /** Returns the ids of the brokers whose registration was added, changed or removed. */
  public List<Integer> getChangedBrokerIds() {
    List<Integer> brokerIds = new ArrayList<>();
    current
        .cluster()
        .brokers()
        .compareWith(previous.cluster().brokers(), (id, _, _) -> brokerIds.add(id));
    return brokerIds;
  }

  public Set<ConfigResource> getChangedConfigResources() {
    return current.configs().byResource().findChangedKeys(previous.configs().byResource());
  }

  private static List<Topic> findAddedTopics(MetadataImage base, MetadataImage image) {
    if (image.topicTable.sharesTopicIds(base.topicTable)) {
      return List.of();
    }
    return findUnsharedTopics(base, image).stream()
        .filter(topic -> base.getTopic(topic.id()) == null)
        .toList();
  }

  private static List<Topic> findUnsharedTopics(MetadataImage base, MetadataImage image) {
    List<Topic> topics = new ArrayList<>();
    image
        .topicTable
        .topicsBySlot()
        .compareWith(
            base.topicTable.topicsBySlot(),
            (_, _, topic) -> {
              if (topic != null) {
                topics.add(topic);
              }
            });
    return topics;
  }

  private void visitTopics(List<Topic> changedTopics, PartitionVisitor visitor) {
    for (Topic topic : getDeletedTopics()) {
      visitTopic(topic, topic.partitions(), topic.partitions().clear(), visitor);
    }
    for (Topic topic : changedTopics) {
      Topic previousTopic = previous.getTopic(topic.id());
      visitTopic(
          topic,
          previousTopic == null ? topic.partitions().clear() : previousTopic.partitions(),
          topic.partitions(),
          visitor);
    }
  }

  private static void visitTopic(
      Topic topic, Partitions before, Partitions after, PartitionVisitor visitor) {
    after.compareWith(
        before,
        (index, previousPartition, currentPartition) ->
            visitor.visit(topic, index, previousPartition, currentPartition));
  }
}
