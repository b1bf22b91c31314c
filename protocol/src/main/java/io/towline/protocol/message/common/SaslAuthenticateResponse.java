package io.towline.protocol.message.common;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Carries a server's SASL token. */
@Schema(api = ApiKey.SASL_AUTHENTICATE, maxVersion = 2, flexibleSince = 2)
public record SaslAuthenticateResponse(
    short errorCode,
    @Nullable String errorMessage,
    byte[] authBytes,
    @Field(since = 1) long sessionLifetimeMs)
    implements Response {}
