package io.towline.metadata;

/** A partition together with its topic and index. */
public record PartitionEntry(Topic topic, int index, Partition partition) {
  /** Returns a key for {@link MetadataView#findEntry}. Keys ascend in topic order. */
  public long getKey() {
    return TopicTable.createKey(topic.slot(), index);
  }
}
