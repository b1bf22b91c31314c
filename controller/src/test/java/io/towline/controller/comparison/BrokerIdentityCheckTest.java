package io.towline.controller.comparison;

import static org.assertj.core.api.Assertions.assertThat;

import io.towline.network.RequestSender;
import io.towline.network.VersionRange;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.message.admin.DescribeConfigsResponseBuilder;
import io.towline.protocol.message.common.ApiVersionsRequest;
import io.towline.protocol.message.common.ApiVersionsResponseBuilder;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class BrokerIdentityCheckTest {
  /** A stock broker below 4.4.0, whose ApiVersions checks no node id. */
  private record StockBroker(ErrorCode configsError) implements RequestSender {
    @Override
    @SuppressWarnings("unchecked") // The check sends only these two requests.
    public <R extends Response> CompletableFuture<R> send(
        Request<R> request, VersionRange versions, int timeoutMs) {
      var result =
          new DescribeConfigsResponseBuilder.Result().setErrorCode(configsError.code()).build();
      Response response =
          request instanceof ApiVersionsRequest
              ? new ApiVersionsResponseBuilder().build()
              : new DescribeConfigsResponseBuilder().setResults(List.of(result)).build();
      return CompletableFuture.completedFuture((R) response);
    }

    @Override
    public void close() {}
  }

  @Test
  void onlyABrokerThatDescribesTheRegisteredIdIsAccepted() {
    assertThat(acceptsPeer(ErrorCode.NONE)).isTrue();
    assertThat(acceptsPeer(ErrorCode.INVALID_REQUEST)).isFalse();
    assertThat(acceptsPeer(ErrorCode.CLUSTER_AUTHORIZATION_FAILED)).isFalse();
  }

  private static boolean acceptsPeer(ErrorCode configsError) {
    return new BrokerIdentityCheck(new StockBroker(configsError), "cluster", 1, 1_000)
        .verifyPeer()
        .resultNow();
  }
}
