package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lists delegation tokens. Null {@code owners} selects all. */
@Schema(api = ApiKey.DESCRIBE_DELEGATION_TOKEN, minVersion = 1, maxVersion = 3, flexibleSince = 2)
public record DescribeDelegationTokenRequest(@Nullable List<TokenPrincipal> owners)
    implements Request<DescribeDelegationTokenResponse> {}
