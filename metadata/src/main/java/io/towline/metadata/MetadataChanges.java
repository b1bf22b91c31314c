package io.towline.metadata;

import io.towline.metadata.collection.IntTrie;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
    IntTrie<Partition> none = IntTrie.createEmpty();
    for (Topic topic : getDeletedTopics()) {
      visitTopic(topic, topic.partitions(), none, visitor);
    }
    for (Topic topic : getChangedTopics()) {
      Topic previousTopic = previous.getTopic(topic.id());
      visitTopic(
          topic,
          previousTopic == null ? none : previousTopic.partitions(),
          topic.partitions(),
          visitor);
    }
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

  private static void visitTopic(
      Topic topic, IntTrie<Partition> before, IntTrie<Partition> after, PartitionVisitor visitor) {
    after.compareWith(
        before,
        (index, previousPartition, currentPartition) -> {
          if (!Objects.equals(previousPartition, currentPartition)) {
            visitor.visit(topic, index, previousPartition, currentPartition);
          }
        });
  }
}
