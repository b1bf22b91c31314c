package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;

/** Removes the registration of a controller that left the cluster. */
@Schema(api = ApiKey.UNREGISTER_CONTROLLER, flexibleSince = 0)
public record UnregisterControllerRequest(int controllerId)
    implements Request<UnregisterControllerResponse> {}
