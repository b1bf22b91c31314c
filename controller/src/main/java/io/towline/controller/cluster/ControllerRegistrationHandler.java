package io.towline.controller.cluster;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.cluster.ControllerRegistrationRequest;
import io.towline.protocol.message.cluster.ControllerRegistrationResponse;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.RegisteredEndpoint;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records a controller's addresses and supported feature levels. */
public final class ControllerRegistrationHandler
    implements RequestHandler<ControllerRegistrationRequest, ControllerRegistrationResponse> {
  private final Runnable registrationListener;

  /** Takes what updates the state that depends on whether a stock controller is registered. */
  public ControllerRegistrationHandler(Runnable registrationListener) {
    this.registrationListener = registrationListener;
  }

  @Override
  public Class<ControllerRegistrationRequest> getRequestType() {
    return ControllerRegistrationRequest.class;
  }

  @Override
  public ControllerRegistrationResponse handle(
      ControllerRegistrationRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.CLUSTER_ACTION);
    Lookups.requireSupport(
        changes.getImage(),
        MetadataVersion::supportsControllerRegistration,
        "controller registration");
    List<RegisteredEndpoint> endpoints = request.listeners();
    RegisteredEndpoints.validateEndpoints(endpoints);
    changes.append(
        new RegisterControllerRecord(
            request.controllerId(), request.incarnationId(), false, endpoints, request.features()));
    registrationListener.run();
    return new ControllerRegistrationResponse(0, ErrorCode.NONE.code(), "");
  }

  @Override
  public ControllerRegistrationResponse createErrorResponse(
      ControllerRegistrationRequest request, ErrorCode error, @Nullable String message) {
    return new ControllerRegistrationResponse(0, error.code(), message);
  }
}
