package io.towline.controller.cluster;

import io.towline.network.SecurityProtocol;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.List;

/** The check of the listeners in a registration. */
final class RegisteredEndpoints {
  private RegisteredEndpoints() {}

  /** Refuses what a stock node cannot replay: an unnamed listener or an undefined protocol. */
  static void validateEndpoints(List<RegisteredEndpoint> endpoints) {
    for (RegisteredEndpoint endpoint : endpoints) {
      if (endpoint.name().isEmpty()
          || endpoint.securityProtocol() < 0
          || endpoint.securityProtocol() >= SecurityProtocol.values().length) {
        throw new ApiException(
            ErrorCode.INVALID_REGISTRATION,
            "a listener has an empty name or an undefined security protocol");
      }
    }
  }
}
