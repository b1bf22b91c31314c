package io.towline.metadata;

import io.towline.protocol.Uuid;

/** Identifies a partition by topic id, so that a re-created topic is a different one. */
public record PartitionKey(Uuid topicId, int index) implements Comparable<PartitionKey> {
  public static PartitionKey of(PartitionEntry entry) {
    return new PartitionKey(entry.topic().id(), entry.index());
  }

  @Override
  public int compareTo(PartitionKey other) {
    return topicId.equals(other.topicId)
        ? Integer.compare(index, other.index)
        : topicId.compareTo(other.topicId);
  }
}
