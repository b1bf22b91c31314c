package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Extends a delegation token, up to its maximum lifetime. */
@Schema(
    api = ApiKey.RENEW_DELEGATION_TOKEN,
    minVersion = 1,
    maxVersion = 2,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record RenewDelegationTokenRequest(byte[] hmac, long renewPeriodMs)
    implements Request<RenewDelegationTokenResponse> {}
