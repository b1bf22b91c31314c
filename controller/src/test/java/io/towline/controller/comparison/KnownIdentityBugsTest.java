package io.towline.controller.comparison;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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

/** Open bugs. The final assertion of each test is the correct behavior, and is expected to fail. */
class KnownIdentityBugsTest {
  /** A stock broker below 4.4.0, whose ApiVersions checks no node id. */
  private record OtherBroker(ErrorCode configsError) implements RequestSender {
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

  // journal/bug-R-28-comparison-asks-other-broker.md
  @Test
  void otherBrokerThatDeniesDescribeConfigsIsNotTakenForTheRegisteredOne() {
    assertThat(acceptsOtherBroker(ErrorCode.INVALID_REQUEST)).isFalse();
    boolean isAccepted = acceptsOtherBroker(ErrorCode.CLUSTER_AUTHORIZATION_FAILED);

    assertThatThrownBy(() -> assertThat(isAccepted).isFalse()).isInstanceOf(AssertionError.class);
  }

  private static boolean acceptsOtherBroker(ErrorCode configsError) {
    return new BrokerIdentityCheck(new OtherBroker(configsError), "cluster", 1, 1_000)
        .verifyPeer(/* isAddressShared= */ false)
        .resultNow();
  }
}
