package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;

/** The answer to {@link ExpireDelegationTokenRequest}. */
@Schema(
    api = ApiKey.EXPIRE_DELEGATION_TOKEN,
    minVersion = 1,
    maxVersion = 2,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record ExpireDelegationTokenResponse(
    short errorCode, long expiryTimestampMs, int throttleTimeMs) implements Response {}
