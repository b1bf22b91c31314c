package io.towline.broker.partition;

import io.towline.protocol.Uuid;

/** Identifies a partition by topic id, so that a re-created topic is a different one. */
public record PartitionId(Uuid topicId, int index) {}
