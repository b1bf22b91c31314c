package io.towline.protocol.message.group;

/** The outcome of a change to a group's position in one partition. */
public record PartitionError(int partitionIndex, short errorCode) {}
