package io.towline.broker.admin;

import io.towline.metadata.MetadataImage;
import io.towline.network.Exchange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.client.DescribeClusterRequest;
import io.towline.protocol.message.client.DescribeClusterResponse;
import io.towline.protocol.message.client.DescribeClusterResponseBuilder;
import java.util.function.Supplier;

/** Answers DescribeCluster on a broker's listeners. */
record DescribeClusterHandler(int brokerId, String clusterId, Supplier<MetadataImage> images) {

  void handle(Exchange<DescribeClusterRequest, DescribeClusterResponse> exchange) {
    DescribeClusterRequest request = exchange.request();
    var response = new DescribeClusterResponseBuilder();
    if (request.endpointType() == DescribeClusterRequest.BROKER_ENDPOINT_TYPE) {
      var view = new ClusterView(images.get(), exchange.listenerName());
      response
          .setClusterId(clusterId)
          .setControllerId(view.selectAdminBroker(brokerId))
          .setBrokers(
              view.listBrokers(
                  request.includeFencedBrokers(),
                  (broker, endpoint) ->
                      new DescribeClusterResponse.Broker(
                          broker.id(),
                          endpoint.host(),
                          endpoint.port(),
                          broker.rack(),
                          broker.isFenced())))
          .setClusterAuthorizedOperations(
              ClusterView.getClusterOperations(
                  exchange.caller(), request.includeClusterAuthorizedOperations()));
    } else {
      ErrorCode error =
          request.endpointType() == DescribeClusterRequest.CONTROLLER_ENDPOINT_TYPE
              ? ErrorCode.MISMATCHED_ENDPOINT_TYPE
              : ErrorCode.UNSUPPORTED_ENDPOINT_TYPE;
      response
          .setErrorCode(error.code())
          .setErrorMessage(
              "This is a broker's listener, but the request has endpointType="
                  + request.endpointType());
    }
    exchange.sendResponse(response.build());
  }
}
