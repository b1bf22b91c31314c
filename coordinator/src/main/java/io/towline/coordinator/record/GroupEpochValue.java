package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;

/** The epoch of a KIP-848 group, and a hash of the topics to which it subscribed then. */
@Schema(flexibleSince = 0)
public record GroupEpochValue(int epoch, @Field(tag = 0) long metadataHash) {}
