package io.towline.coordinator.record;

import io.towline.protocol.Schema;

/** The key of a record about one member of a group, or about one of its regular expressions. */
@Schema(flexibleSince = Schema.NEVER)
public record MemberKey(String groupId, String name) {}
