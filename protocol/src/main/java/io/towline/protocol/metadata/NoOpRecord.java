package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Advances the log without changing state. */
@Schema(metadataType = 20, flexibleSince = 0)
public record NoOpRecord() implements MetadataRecord {}
