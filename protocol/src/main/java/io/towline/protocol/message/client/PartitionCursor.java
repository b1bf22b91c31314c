package io.towline.protocol.message.client;

/** The first partition of a page of {@link DescribeTopicPartitionsResponse}. */
public record PartitionCursor(String topicName, int partitionIndex) {}
