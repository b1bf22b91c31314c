package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Sets when a delegation token expires. A negative period removes it. */
@Schema(
    api = ApiKey.EXPIRE_DELEGATION_TOKEN,
    minVersion = 1,
    maxVersion = 2,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record ExpireDelegationTokenRequest(byte[] hmac, long expiryTimePeriodMs)
    implements Request<ExpireDelegationTokenResponse> {}
