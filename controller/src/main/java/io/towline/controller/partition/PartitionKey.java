package io.towline.controller.partition;

import io.towline.metadata.PartitionEntry;
import io.towline.protocol.Uuid;

/** Identifies a partition across images. */
public record PartitionKey(Uuid topicId, int index) {
  public static PartitionKey of(PartitionEntry entry) {
    return new PartitionKey(entry.topic().id(), entry.index());
  }
}
