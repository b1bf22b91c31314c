package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.ControllerResponse;
import io.towline.protocol.Field;
import io.towline.protocol.Schema;

/** The epoch that identifies a broker's registration in its later requests. */
@Schema(api = ApiKey.BROKER_REGISTRATION, maxVersion = 4, flexibleSince = 0)
public record BrokerRegistrationResponse(
    int throttleTimeMs, short errorCode, @Field(defaultValue = "-1") long brokerEpoch)
    implements ControllerResponse {}
