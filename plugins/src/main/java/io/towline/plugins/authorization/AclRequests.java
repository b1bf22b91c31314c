package io.towline.plugins.authorization;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.config.NodeSettings;
import io.towline.config.plugin.PluginExecutor;
import io.towline.network.Exchange;
import io.towline.network.ForwardingExchange;
import io.towline.node.admin.ErrorResponses;
import io.towline.plugins.KafkaTypes;
import io.towline.protocol.Api;
import io.towline.protocol.ApiException;
import io.towline.protocol.ApiKey;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import io.towline.protocol.acl.AclOperation;
import io.towline.protocol.message.admin.CreateAclsRequest;
import io.towline.protocol.message.admin.DeleteAclsRequest;
import io.towline.protocol.message.admin.DescribeAclsRequest;
import io.towline.protocol.message.admin.DescribeAclsResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.server.authorizer.Authorizer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes one request that creates, deletes or describes ACLs to the authorizer, which may store
 * them itself.
 *
 * @param <Q> the request type
 * @param <R> the response type
 */
final class AclRequests<Q extends Request<R>, R extends Response> {
  private static final Logger LOG = LoggerFactory.getLogger(AclRequests.class);

  /** Bounds the wait for the futures that the plug-in returns. */
  private static final int RESULT_TIMEOUT_MS = 60_000;

  private final Exchange<Q, R> exchange;
  private final Consumer<Exchange<Q, R>> handler;
  private final RequestInfo info;

  /** The controller's refusal, which a broker must get in place of the plug-in's results. */
  private volatile @Nullable Runnable redirection;

  private AclRequests(Exchange<Q, R> exchange, Consumer<Exchange<Q, R>> handler) {
    this.exchange = exchange;
    this.handler = handler;
    info = RequestInfo.describeRequest(exchange);
  }

  static <Q extends Request<R>, R extends Response> Consumer<Exchange<Q, R>> wrapHandler(
      AuthorizerPlugin plugin,
      NodeSettings.Role role,
      ApiKey api,
      Consumer<Exchange<Q, R>> handler) {
    boolean isChange =
        role == NodeSettings.Role.CONTROLLER
            && (api == ApiKey.CREATE_ACLS || api == ApiKey.DELETE_ACLS);
    if (!isChange && api != ApiKey.DESCRIBE_ACLS) {
      return handler;
    }
    return exchange -> {
      if (exchange
          .caller()
          .authorizeCluster(isChange ? AclOperation.ALTER : AclOperation.DESCRIBE)) {
        new AclRequests<>(exchange, handler).callPlugin(plugin);
      } else {
        exchange.sendResponse(
            createError(exchange, new ApiException(ErrorCode.CLUSTER_AUTHORIZATION_FAILED)));
      }
    };
  }

  @SuppressWarnings("FutureReturnValueIgnored") // thenCompose consumes the inner future.
  private void callPlugin(AuthorizerPlugin plugin) {
    Class<R> responseType = Api.forRequest(exchange.request()).responseCodec().type();
    CompletableFuture<R> result =
        plugin
            .callPlugin(authorizer ->
                AclWriter.callWithHandler(this::runHandler, () -> askAuthorizer(authorizer)))
            .thenCompose(response -> response.thenApply(responseType::cast))
            .orTimeout(RESULT_TIMEOUT_MS, MILLISECONDS);
    exchange
        .connection()
        .pauseUntil(
            result,
            (response, failure) -> {
              Runnable refusal = redirection;
              if (refusal != null) {
                refusal.run();
              } else if (response != null) {
                exchange.sendResponse(response);
              } else if (AuthorizerPlugin.isStarting(requireNonNull(failure))) {
                exchange.closeConnection();
              } else {
                LOG.warn(
                    "The authorizer has failed on {}: {}",
                    exchange.api(),
                    PluginExecutor.describeFailure(failure));
                exchange.sendResponse(createError(exchange, KafkaTypes.toApiException(failure)));
              }
            });
  }

  private CompletableFuture<? extends Response> askAuthorizer(Authorizer authorizer) {
    return switch (exchange.request()) {
      case CreateAclsRequest creation -> AclResponses.createAcls(authorizer, info, creation);
      case DeleteAclsRequest deletion -> AclResponses.deleteAcls(authorizer, info, deletion);
      default ->
          CompletableFuture.completedFuture(
              AclResponses.describeAcls(authorizer, (DescribeAclsRequest) exchange.request()));
    };
  }

  /** Gives the controller's handler {@code request} in place of the client's. */
  private CompletableFuture<Response> runHandler(Request<?> request) {
    @SuppressWarnings("unchecked") // Each request type is a final record.
    Class<Q> requestType = (Class<Q>) exchange.request().getClass();
    if (!requestType.isInstance(request)) {
      return CompletableFuture.failedFuture(
          new InvalidRequestException(
              "An authorizer cannot create and delete ACLs in one request."));
    }
    var result = new CompletableFuture<Response>();
    var inner =
        new ForwardingExchange<Q, R>() {
          @Override
          public Exchange<Q, R> delegate() {
            return exchange;
          }

          @Override
          public Q request() {
            return requestType.cast(request);
          }

          @Override
          public void sendResponse(R response) {
            result.complete(response);
          }

          @Override
          public void sendNotController(R response) {
            redirect(() -> exchange.sendNotController(response));
          }

          @Override
          public void sendFinalRefusal(R response) {
            redirect(() -> exchange.sendFinalRefusal(response));
          }

          @Override
          public void sendConflictRefusal() {
            redirect(exchange::sendConflictRefusal);
          }

          @Override
          public void closeConnection() {
            redirect(exchange::closeConnection);
          }

          private void redirect(Runnable refusal) {
            redirection = refusal;
            result.completeExceptionally(Errors.NOT_CONTROLLER.exception());
          }
        };
    exchange
        .connection()
        .pauseUntil(CompletableFuture.completedFuture(true), (_, _) -> handler.accept(inner));
    return result;
  }

  private static <Q extends Request<R>, R extends Response> R createError(
      Exchange<Q, R> exchange, ApiException failure) {
    if (exchange.request() instanceof DescribeAclsRequest) {
      return Api.forRequest(exchange.request())
          .responseCodec()
          .type()
          .cast(
              new DescribeAclsResponse(0, failure.error().code(), failure.getMessage(), List.of()));
    }
    return ErrorResponses.createResponse(exchange.request(), failure.error(), failure.getMessage());
  }
}
