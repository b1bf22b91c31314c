package io.towline.controller.cluster;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.cluster.UnregisterControllerRequest;
import io.towline.protocol.message.cluster.UnregisterControllerResponse;
import io.towline.protocol.metadata.UnregisterControllerRecord;

/** Removes a removed controller's registration, which would otherwise block feature upgrades. */
public final class UnregisterControllerHandler
    implements RequestHandler<UnregisterControllerRequest, UnregisterControllerResponse> {
  private final int nodeId;

  public UnregisterControllerHandler(int nodeId) {
    this.nodeId = nodeId;
  }

  @Override
  public Class<UnregisterControllerRequest> getRequestType() {
    return UnregisterControllerRequest.class;
  }

  @Override
  public UnregisterControllerResponse handle(
      UnregisterControllerRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.ALTER);
    int controllerId = request.controllerId();
    if (controllerId == nodeId) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "Controller %d is the active controller.".formatted(controllerId));
    }
    Lookups.requireSupport(
        changes.getImage(),
        MetadataVersion::supportsControllerUnregistration,
        "controller unregistration");
    if (changes.getImage().cluster().controllers().get(controllerId) == null) {
      throw new ApiException(
          ErrorCode.CONTROLLER_ID_NOT_REGISTERED,
          "Controller %d is not registered.".formatted(controllerId));
    }
    changes.append(new UnregisterControllerRecord(controllerId));
    return new UnregisterControllerResponse(0, ErrorCode.NONE.code(), "");
  }
}
