package io.towline.metadata;

/** A partition together with its topic and index. */
public record PartitionEntry(Topic topic, int index, Partition partition) {}
