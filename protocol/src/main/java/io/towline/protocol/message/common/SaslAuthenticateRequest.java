package io.towline.protocol.message.common;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Carries a client's SASL token. */
@Schema(api = ApiKey.SASL_AUTHENTICATE, maxVersion = 2, flexibleSince = 2)
public record SaslAuthenticateRequest(byte[] authBytes)
    implements Request<SaslAuthenticateResponse> {}
