package io.towline.controller.balance;

import static java.util.Objects.requireNonNull;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.RequestContext;
import io.towline.controller.operation.RequestHandler;
import io.towline.metadata.ConfigResource;
import io.towline.network.Futures;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.extension.balance.BalanceRequests;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves one request of {@link BalanceRequests#encodeQuery}. The controller thread only collects
 * the inputs; the report is computed and encoded in the background.
 */
public final class BalanceQueryHandler
    implements RequestHandler<DescribeConfigsRequest, DescribeConfigsResponse> {

  private final Balancer balancer;
  private @Nullable Supplier<Record> reportSupplier;

  public BalanceQueryHandler(Balancer balancer) {
    this.balancer = balancer;
  }

  @Override
  public Class<DescribeConfigsRequest> getRequestType() {
    return DescribeConfigsRequest.class;
  }

  @Override
  public DescribeConfigsResponse handle(
      DescribeConfigsRequest request, RequestContext context, ChangeSet changes) {
    context.requireClusterAccess(AclOperation.DESCRIBE);
    Query query = BalanceRequests.decodeQuery(request);
    balancer.getTerm(changes).sampleOften(changes.getMonotonicMs());
    reportSupplier = balancer.prepareReport(changes, query);
    return new DescribeConfigsResponse(0, List.of());
  }

  @Override
  public DescribeConfigsResponse createErrorResponse(
      DescribeConfigsRequest request, ErrorCode error, @Nullable String message) {
    return new DescribeConfigsResponse(
        0,
        List.of(
            new DescribeConfigsResponse.Result(
                error.code(),
                message,
                ConfigResource.BROKER,
                BalanceRequests.RESOURCE_NAME,
                List.of())));
  }

  @Override
  public CompletableFuture<DescribeConfigsResponse> finishRequest(
      DescribeConfigsRequest request, DescribeConfigsResponse response, int epoch) {
    Supplier<Record> supplier = requireNonNull(reportSupplier);
    return balancer
        .getBackground()
        .submit(() -> BalanceRequests.encodeReport(supplier.get()))
        .exceptionally(failure ->
            Futures.unwrapFailure(failure) instanceof ApiException refusal
                ? createErrorResponse(request, refusal.error(), refusal.getMessage())
                : createErrorResponse(request, ErrorCode.UNKNOWN_SERVER_ERROR, failure.toString()));
  }
}
