package io.towline.controller.comparison;

import io.towline.metadata.ConfigResource;
import io.towline.network.RequestSender;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Verifies which broker answers on a connection, since no response of a comparison names it. */
record BrokerIdentityCheck(RequestSender sender, String clusterId, int brokerId, int timeoutMs) {
  private static final int FIRST_VERSION_WITH_NODE_ID = 5;

  /** Returns a future of whether the peer is broker {@code brokerId}. */
  CompletableFuture<Boolean> verifyPeer() {
    ApiVersionsRequest defaults = ApiVersionsRequest.DEFAULT;
    var request =
        new ApiVersionsRequest(
            defaults.clientSoftwareName(), defaults.clientSoftwareVersion(), clusterId, brokerId);
    return sender
        .send(request, timeoutMs)
        .thenCompose(response ->
            response.errorCode() != ErrorCode.NONE.code() || hasCheckedNodeId(response)
                ? CompletableFuture.completedFuture(response.errorCode() == ErrorCode.NONE.code())
                : describeOwnConfigs());
  }

  private static boolean hasCheckedNodeId(ApiVersionsResponse response) {
    return response.apiKeys().stream()
        .anyMatch(api ->
            api.apiKey() == ApiKey.API_VERSIONS.id()
                && api.maxVersion() >= FIRST_VERSION_WITH_NODE_ID);
  }

  /**
   * A broker answers INVALID_REQUEST for the configs of another one. Any broker can deny the
   * request.
   */
  private CompletableFuture<Boolean> describeOwnConfigs() {
    var resource =
        new DescribeConfigsRequest.Resource(
            ConfigResource.BROKER, Integer.toString(brokerId), List.of("node.id"));
    return sender
        .send(new DescribeConfigsRequest(List.of(resource), false, false), timeoutMs)
        .thenApply(response ->
            response.results().stream()
                .anyMatch(result -> result.errorCode() == ErrorCode.NONE.code()));
  }
}
