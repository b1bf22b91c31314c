package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import io.towline.protocol.message.streams.KeyValue;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The epoch of a streams group, and the inputs of its assignment.
 *
 * @param validatedTopologyEpoch -1 while topics are missing or wrongly partitioned
 */
@Schema(flexibleSince = 0)
public record StreamsEpochValue(
    int epoch,
    long metadataHash,
    @Field(tag = 0, defaultValue = "-1") int validatedTopologyEpoch,
    @Field(tag = 1, defaultValue = "null") @Nullable List<KeyValue> lastAssignmentConfigs,
    @Field(tag = 2, defaultValue = "-1") int storedDescriptionTopologyEpoch,
    @Field(tag = 3, defaultValue = "-1") int failedDescriptionTopologyEpoch) {}
