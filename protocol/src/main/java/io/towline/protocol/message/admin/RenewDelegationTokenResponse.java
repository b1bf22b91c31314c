package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;

/** The answer to {@link RenewDelegationTokenRequest}. */
@Schema(
    api = ApiKey.RENEW_DELEGATION_TOKEN,
    minVersion = 1,
    maxVersion = 2,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record RenewDelegationTokenResponse(
    short errorCode, long expiryTimestampMs, int throttleTimeMs) implements Response {}
