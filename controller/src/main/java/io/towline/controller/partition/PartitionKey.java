package io.towline.controller.partition;

import io.towline.protocol.Uuid;

/** Identifies a partition across images. */
public record PartitionKey(Uuid topicId, int index) {}
