package io.towline.protocol.metadata;

import io.towline.protocol.Schema;

/** Sets a user's credential for one SCRAM mechanism. */
@Schema(metadataType = 11, flexibleSince = 0)
public record UserScramCredentialRecord(
    String name, byte mechanism, byte[] salt, byte[] storedKey, byte[] serverKey, int iterations)
    implements MetadataRecord {}
