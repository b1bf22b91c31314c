package io.towline.protocol.metadata;

import io.towline.protocol.Schema;
import java.util.List;

/** Creates or renews a delegation token. Principals have the form {@code User:alice}. */
@Schema(metadataType = 10, flexibleSince = 0)
public record DelegationTokenRecord(
    String owner,
    String requester,
    List<String> renewers,
    long issueTimestamp,
    long maxTimestamp,
    long expirationTimestamp,
    String tokenId)
    implements MetadataRecord {}
