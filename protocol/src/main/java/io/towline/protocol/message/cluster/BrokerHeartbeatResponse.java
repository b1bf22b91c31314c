package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.Field;
import io.towline.protocol.Schema;

/** A broker's state after its heartbeat. */
@Schema(api = ApiKey.BROKER_HEARTBEAT, maxVersion = 2, flexibleSince = 0)
public record BrokerHeartbeatResponse(
    int throttleTimeMs,
    short errorCode,
    boolean isCaughtUp,
    @Field(defaultValue = "true") boolean isFenced,
    boolean shouldShutDown)
    implements ControllerResponse {}
