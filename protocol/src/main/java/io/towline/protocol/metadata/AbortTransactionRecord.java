package io.towline.protocol.metadata;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Discards the records of the open transaction. */
@Schema(metadataType = 25, flexibleSince = 0)
public record AbortTransactionRecord(@Field(tag = 0, defaultValue = "null") @Nullable String reason)
    implements MetadataRecord {}
