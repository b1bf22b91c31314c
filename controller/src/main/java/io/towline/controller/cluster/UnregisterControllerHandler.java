package io.towline.controller.cluster;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.PeerCapabilities;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.cluster.UnregisterControllerRequest;
import io.towline.protocol.message.cluster.UnregisterControllerResponse;
import io.towline.protocol.metadata.RegisterControllerRecord;
import io.towline.protocol.metadata.UnregisterControllerRecord;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Removes a removed controller's registration, which would otherwise block feature upgrades. Below
 * the {@code metadata.version} of that record, it stores a placeholder in its stead: a registration
 * without endpoints that supports everything this release does.
 */
public final class UnregisterControllerHandler
    implements RequestHandler<UnregisterControllerRequest, UnregisterControllerResponse> {
  private final int nodeId;
  private final Supplier<Set<Integer>> voterIds;

  public UnregisterControllerHandler(int nodeId, Supplier<Set<Integer>> voterIds) {
    this.nodeId = nodeId;
    this.voterIds = voterIds;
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
    if (voterIds.get().contains(controllerId)) {
      throw new ApiException(
          ErrorCode.INVALID_REQUEST,
          "Controller %d is a voter. Remove it from the quorum first.".formatted(controllerId));
    }
    Lookups.requireSupport(
        changes.getImage(),
        MetadataVersion::supportsControllerRegistration,
        "controller unregistration");
    if (changes.getImage().cluster().controllers().get(controllerId) == null) {
      throw new ApiException(
          ErrorCode.CONTROLLER_ID_NOT_REGISTERED,
          "Controller %d is not registered.".formatted(controllerId));
    }
    changes.append(
        changes.getImage().metadataVersion().supportsControllerUnregistration()
            ? new UnregisterControllerRecord(controllerId)
            : new RegisterControllerRecord(
                controllerId,
                IncarnationIds.generate(changes.getRandom()),
                false,
                List.of(),
                PeerCapabilities.listControllerFeatures(/* suspicionTimeoutMs= */ 1)));
    return new UnregisterControllerResponse(0, ErrorCode.NONE.code(), "");
  }
}
