package io.towline.protocol.message.group;

import io.towline.protocol.Uuid;

/** Partitions of one topic. */
public record TopicPartitions(Uuid topicId, int[] partitions) {}
