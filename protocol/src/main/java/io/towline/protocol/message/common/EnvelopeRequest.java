package io.towline.protocol.message.common;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Forwards a client's request, header included, to the active controller. */
@Schema(api = ApiKey.ENVELOPE, flexibleSince = 0)
public record EnvelopeRequest(
    byte[] requestData, byte @Nullable [] requestPrincipal, byte[] clientHostAddress)
    implements Request<EnvelopeResponse> {}
