package io.towline.protocol.metadata;

import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Sets one key of a resource, or deletes it if {@code value} is null. */
@Schema(metadataType = 4, flexibleSince = 0)
public record ConfigRecord(
    byte resourceType, String resourceName, String name, @Nullable String value)
    implements MetadataRecord {}
