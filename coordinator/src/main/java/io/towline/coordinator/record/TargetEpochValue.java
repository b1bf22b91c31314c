package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;

/** The group epoch for which the target assignment was computed. */
@Schema(flexibleSince = 0)
public record TargetEpochValue(int assignmentEpoch, @Field(tag = 0) long assignmentTimestamp) {}
