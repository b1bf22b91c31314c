package io.towline.coordinator.record;

import io.towline.protocol.Schema;

/** The key of a record about a whole group. */
@Schema(flexibleSince = Schema.NEVER)
public record GroupKey(String groupId) {}
