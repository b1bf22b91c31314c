package io.towline.protocol.metadata;

import org.jspecify.annotations.Nullable;

/** One part of a client quota entity, such as a user. A null {@code entityName} is the default. */
public record QuotaEntityPart(String entityType, @Nullable String entityName) {}
