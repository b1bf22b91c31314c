package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Removes a delegation token. */
@Schema(metadataType = 26, flexibleSince = 0)
public record RemoveDelegationTokenRecord(String tokenId) implements MetadataRecord {}
