package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Response;
import io.towline.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** The result of an {@link UnregisterBrokerRequest}. */
@Schema(api = ApiKey.UNREGISTER_BROKER, flexibleSince = 0)
public record UnregisterBrokerResponse(
    int throttleTimeMs, short errorCode, @Nullable String errorMessage) implements Response {}
