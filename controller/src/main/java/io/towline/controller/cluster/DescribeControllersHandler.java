package io.towline.controller.cluster;

import io.towline.controller.operation.Lookups;
import io.towline.controller.operation.RequestContext;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.network.Authorizer;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.acl.ResourceType;
import io.towline.protocol.message.client.DescribeClusterRequest;
import io.towline.protocol.message.client.DescribeClusterResponse;
import io.towline.protocol.message.client.DescribeClusterResponseBuilder;
import io.towline.protocol.metadata.RegisterControllerRecord;
import java.util.ArrayList;
import java.util.function.IntSupplier;
import java.util.function.Supplier;

/** Answers DescribeCluster with the registered controllers, from committed state on any node. */
public final class DescribeControllersHandler {

  private final String clusterId;
  private final Supplier<MetadataImage> imageSupplier;
  private final IntSupplier leaderIdSupplier;

  public DescribeControllersHandler(
      String clusterId, Supplier<MetadataImage> imageSupplier, IntSupplier leaderIdSupplier) {
    this.clusterId = clusterId;
    this.imageSupplier = imageSupplier;
    this.leaderIdSupplier = leaderIdSupplier;
  }

  public DescribeClusterResponse describeCluster(
      DescribeClusterRequest request, RequestContext context) {
    MetadataImage image = imageSupplier.get();
    try {
      Lookups.requireSupport(
          image,
          MetadataVersion::supportsControllerRegistration,
          "direct connections to controllers");
      context.requireClusterAccess(AclOperation.ALTER);
      checkEndpointType(request.endpointType(), context.version());
    } catch (ApiException e) {
      return new DescribeClusterResponseBuilder()
          .setErrorCode(e.error().code())
          .setErrorMessage(e.getMessage())
          .build();
    }
    var controllers = new ArrayList<DescribeClusterResponse.Broker>();
    for (RegisterControllerRecord controller : image.cluster().controllers()) {
      controller.endPoints().stream()
          .filter(endpoint -> endpoint.name().equals(context.listener().listenerName()))
          .findFirst()
          .ifPresent(endpoint ->
              controllers.add(
                  new DescribeClusterResponse.Broker(
                      controller.controllerId(), endpoint.host(), endpoint.port(), null, false)));
    }
    int leaderId = leaderIdSupplier.getAsInt();
    var response =
        new DescribeClusterResponseBuilder()
            .setClusterId(clusterId)
            .setEndpointType(DescribeClusterRequest.CONTROLLER_ENDPOINT_TYPE)
            .setBrokers(controllers)
            .setControllerId(
                controllers.stream().anyMatch(controller -> controller.brokerId() == leaderId)
                    ? leaderId
                    : -1);
    if (request.includeClusterAuthorizedOperations()) {
      response.setClusterAuthorizedOperations(
          context.caller().getAuthorizedOperations(ResourceType.CLUSTER, Authorizer.CLUSTER_NAME));
    }
    return response.build();
  }

  private static void checkEndpointType(byte endpointType, short version) {
    if (endpointType != DescribeClusterRequest.CONTROLLER_ENDPOINT_TYPE) {
      ErrorCode error =
          endpointType == DescribeClusterRequest.BROKER_ENDPOINT_TYPE
              ? ErrorCode.MISMATCHED_ENDPOINT_TYPE
              : ErrorCode.UNSUPPORTED_ENDPOINT_TYPE;
      throw new ApiException(
          version == 0 ? ErrorCode.INVALID_REQUEST : error,
          "The request asks for endpoint type %d, but this is a controller (type %d). Use bootstrap.controllers, or connect to a broker."
              .formatted(endpointType, DescribeClusterRequest.CONTROLLER_ENDPOINT_TYPE));
    }
  }
}
