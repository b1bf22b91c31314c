package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** The result of a {@link ControllerRegistrationRequest}. */
@Schema(api = ApiKey.CONTROLLER_REGISTRATION, flexibleSince = 0)
public record ControllerRegistrationResponse(
    int throttleTimeMs, short errorCode, @Nullable String errorMessage)
    implements ControllerResponse {}
