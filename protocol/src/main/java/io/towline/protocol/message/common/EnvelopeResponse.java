package io.towline.protocol.message.common;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.Field;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Carries the response to a forwarded request, header included. */
@Schema(api = ApiKey.ENVELOPE, flexibleSince = 0)
public record EnvelopeResponse(
    @Field(defaultValue = "null") byte @Nullable [] responseData, short errorCode)
    implements ControllerResponse {}
