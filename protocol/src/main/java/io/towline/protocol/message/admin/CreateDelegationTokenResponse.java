package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;

/** The answer to {@link CreateDelegationTokenRequest}. */
@Schema(
    api = ApiKey.CREATE_DELEGATION_TOKEN,
    minVersion = 1,
    maxVersion = 3,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record CreateDelegationTokenResponse(
    short errorCode,
    String principalType,
    String principalName,
    @Field(since = 3) String tokenRequesterPrincipalType,
    @Field(since = 3) String tokenRequesterPrincipalName,
    long issueTimestampMs,
    long expiryTimestampMs,
    long maxTimestampMs,
    String tokenId,
    byte[] hmac,
    int throttleTimeMs)
    implements Response {}
