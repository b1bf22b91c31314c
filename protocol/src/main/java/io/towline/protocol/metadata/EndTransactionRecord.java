package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Commits the open transaction. */
@Schema(metadataType = 24, flexibleSince = 0)
public record EndTransactionRecord() implements MetadataRecord {}
