package io.towline.protocol.message.admin;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Creates a delegation token, for the caller unless an owner is named. */
@Schema(
    api = ApiKey.CREATE_DELEGATION_TOKEN,
    minVersion = 1,
    maxVersion = 3,
    flexibleSince = 2,
    hasRemovedVersions = true)
public record CreateDelegationTokenRequest(
    @Field(since = 3) @Nullable String ownerPrincipalType,
    @Field(since = 3) @Nullable String ownerPrincipalName,
    List<TokenPrincipal> renewers,
    long maxLifetimeMs)
    implements Request<CreateDelegationTokenResponse> {}
