package io.towline.controller;

import io.towline.controller.balance.BalanceCommandHandler;
import io.towline.controller.balance.BalanceQueryHandler;
import io.towline.controller.balance.Balancer;
import io.towline.controller.operation.RequestHandler;
import io.towline.network.ApiRegistry;
import io.towline.network.Exchange;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.extension.balance.BalanceRequests;
import io.towline.protocol.message.admin.DescribeConfigsRequest;
import io.towline.protocol.message.admin.DescribeConfigsResponse;
import io.towline.protocol.message.admin.IncrementalAlterConfigsRequest;
import io.towline.protocol.message.admin.IncrementalAlterConfigsResponse;
import java.util.function.Consumer;

/** A view of {@code registry} that passes the balancer's config requests to its own handlers. */
record BalanceRouter(ApiRegistry registry, Balancer balancer, Submitter submitter)
    implements ApiRegistry {

  /** Queues a request for the active controller. */
  interface Submitter {
    <Q extends Request<R>, R extends Response> void submitRequest(
        RequestHandler<Q, R> handler, Exchange<Q, R> exchange);
  }

  @Override
  public <Q extends Request<R>, R extends Response> void register(
      Class<Q> requestType, Consumer<Exchange<Q, R>> handler) {
    registry.register(
        requestType,
        exchange -> {
          if (exchange.isForwarded() || !trySubmit(exchange)) {
            handler.accept(exchange);
          }
        });
  }

  @SuppressWarnings("unchecked") // A request type determines its response type.
  private boolean trySubmit(Exchange<?, ?> exchange) {
    switch (exchange.request()) {
      case DescribeConfigsRequest request when BalanceRequests.isQuery(request) ->
          submitter.submitRequest(
              new BalanceQueryHandler(balancer),
              (Exchange<DescribeConfigsRequest, DescribeConfigsResponse>) exchange);
      case IncrementalAlterConfigsRequest request when BalanceRequests.isCommand(request) ->
          submitter.submitRequest(
              new BalanceCommandHandler(balancer),
              (Exchange<IncrementalAlterConfigsRequest, IncrementalAlterConfigsResponse>) exchange);
      default -> {
        return false;
      }
    }
    return true;
  }
}
