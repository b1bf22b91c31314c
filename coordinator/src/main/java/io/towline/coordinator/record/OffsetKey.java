package io.towline.coordinator.record;

import io.towline.protocol.Schema;

/** The key of a group's position in one partition. */
@Schema(flexibleSince = Schema.NEVER)
public record OffsetKey(String groupId, String topic, int partition) {}
