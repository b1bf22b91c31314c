package io.towline.coordinator.record;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The body of a classic consumer's subscription, which follows an int16 version. */
@Schema(maxVersion = 3, flexibleSince = Schema.NEVER)
public record ConsumerSubscription(
    List<String> topics,
    @Field(defaultValue = "null") byte @Nullable [] userData,
    @Field(since = 1) List<ConsumerAssignment.Topic> ownedPartitions,
    @Field(since = 2, defaultValue = "-1") int generationId,
    @Field(since = 3, defaultValue = "null") @Nullable String rackId) {}
