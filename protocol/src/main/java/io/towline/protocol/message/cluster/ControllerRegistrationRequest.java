package io.towline.protocol.message.cluster;

import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Schema;
import io.towline.protocol.Uuid;
import io.towline.protocol.metadata.RegisteredEndpoint;
import io.towline.protocol.metadata.SupportedFeature;
import java.util.List;

/** Announces a controller process, its addresses and the feature levels that it supports. */
@Schema(api = ApiKey.CONTROLLER_REGISTRATION, flexibleSince = 0)
public record ControllerRegistrationRequest(
    int controllerId,
    Uuid incarnationId,
    boolean zkMigrationReady,
    List<RegisteredEndpoint> listeners,
    List<SupportedFeature> features)
    implements Request<ControllerRegistrationResponse> {}
