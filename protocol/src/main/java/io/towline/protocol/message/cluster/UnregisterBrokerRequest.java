package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Removes a broker's registration. */
@Schema(api = ApiKey.UNREGISTER_BROKER, flexibleSince = 0)
public record UnregisterBrokerRequest(int brokerId) implements Request<UnregisterBrokerResponse> {}
