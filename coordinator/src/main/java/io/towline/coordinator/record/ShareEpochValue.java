package io.towline.coordinator.record;

import io.towline.protocol.Schema;

/** The epoch of a share group, and a hash of the partitions that it could assign then. */
@Schema(flexibleSince = 0)
public record ShareEpochValue(int epoch, long metadataHash) {}
