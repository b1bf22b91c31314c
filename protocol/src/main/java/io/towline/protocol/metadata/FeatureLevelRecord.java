package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Finalizes the level of a feature. Level 0 removes it. */
@Schema(metadataType = 12, flexibleSince = 0)
public record FeatureLevelRecord(String name, short featureLevel) implements MetadataRecord {}
