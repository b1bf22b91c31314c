package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Removes a user's credential for one SCRAM mechanism. */
@Schema(metadataType = 22, flexibleSince = 0)
public record RemoveUserScramCredentialRecord(String name, byte mechanism)
    implements MetadataRecord {}
