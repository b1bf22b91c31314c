package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Empties the eligible leader replicas of one topic, or of all if {@code topicName} is empty. */
@Schema(metadataType = 28, flexibleSince = 0)
public record ClearElrRecord(String topicName) implements MetadataRecord {}
