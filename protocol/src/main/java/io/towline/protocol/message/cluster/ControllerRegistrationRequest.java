package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Field;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import java.util.List;

/** Announces a controller process, its addresses and the feature levels that it supports. */
@Schema(api = ApiKey.CONTROLLER_REGISTRATION, flexibleSince = 0)
public record ControllerRegistrationRequest(
    int controllerId,
    Uuid incarnationId,
    boolean zkMigrationReady,
    List<Listener> listeners,
    List<Feature> features)
    implements Request<ControllerRegistrationResponse> {
  /** An advertised address. */
  public record Listener(
      String name, String host, @Field(uint16 = true) int port, short securityProtocol) {}

  /** The levels of one feature that the controller supports. */
  public record Feature(String name, short minSupportedVersion, short maxSupportedVersion) {}
}
