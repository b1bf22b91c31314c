package io.towline.protocol.message.common;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Selects a SASL mechanism. */
@Schema(api = ApiKey.SASL_HANDSHAKE, maxVersion = 1, flexibleSince = Schema.NEVER)
public record SaslHandshakeRequest(String mechanism) implements Request<SaslHandshakeResponse> {}
