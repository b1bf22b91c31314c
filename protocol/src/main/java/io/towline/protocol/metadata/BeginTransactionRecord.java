package io.towline.protocol.metadata;

import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Opens a transaction, whose records take effect together when it ends. */
@Schema(metadataType = 23, flexibleSince = 0)
public record BeginTransactionRecord(@Field(tag = 0, defaultValue = "null") @Nullable String name)
    implements MetadataRecord {}
