package io.towline.plugins.authorization;

import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.protocol.ApiKey;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets the authorizer's decisions for one request, and then runs its handler. If the handler needs
 * further ones, it runs again where that has no second effect. Otherwise the connection is closed,
 * and the client retries.
 *
 * @param <Q> the request type
 * @param <R> the response type
 */
final class AuthorizedRequest<Q extends Request<R>, R extends Response> {
  private static final Logger LOG = LoggerFactory.getLogger(AuthorizedRequest.class);
  private static final int MAX_RUN_COUNT = 8;

  /** Beside the APIs that list or describe, these have no effect or an idempotent one. */
  private static final Set<ApiKey> REPEATABLE_APIS =
      EnumSet.of(
          ApiKey.METADATA,
          ApiKey.FIND_COORDINATOR,
          ApiKey.OFFSET_FETCH,
          ApiKey.OFFSET_FOR_LEADER_EPOCH);

  private final AuthorizerPlugin plugin;
  private final NodeGrants grants;
  private final LearnedChecks learned;
  private final Exchange<Q, R> exchange;
  private final Consumer<Exchange<Q, R>> handler;
  private final RequestInfo request;
  private final Map<Check, Decision> decisions = new ConcurrentHashMap<>();
  private int runCount;

  AuthorizedRequest(
      AuthorizerPlugin plugin,
      NodeGrants grants,
      LearnedChecks learned,
      Exchange<Q, R> exchange,
      Consumer<Exchange<Q, R>> handler) {
    this.plugin = plugin;
    this.grants = grants;
    this.learned = learned;
    this.exchange = exchange;
    this.handler = handler;
    request = RequestInfo.describeRequest(exchange);
  }

  /** Call it from a handler. */
  void start(Map<Check, Boolean> checks) {
    // A node's request must not wait for what a client with the same principal has needed.
    if (!checks.containsKey(Check.CLUSTER_ACTION)) {
      learned.getChecks(request).forEach(check -> checks.putIfAbsent(check, false));
    }
    CompletableFuture<?> decision = decideChecks(checks);
    if (decision.state() == Future.State.SUCCESS) {
      runHandler();
    } else {
      runHandlerAfter(decision);
    }
  }

  /**
   * The result fails while the authorizer starts, or cannot confirm a known peer. Its other
   * failures are denials.
   */
  private CompletableFuture<?> decideChecks(Map<Check, Boolean> checks) {
    var others = new LinkedHashMap<>(checks);
    Boolean logsDenial = others.remove(Check.CLUSTER_ACTION);
    CompletableFuture<?> grant =
        logsDenial == null
            ? CompletableFuture.completedFuture(true)
            : grants
                .decideClusterAction(request, logsDenial)
                .thenAccept(isAllowed ->
                    decisions.put(
                        Check.CLUSTER_ACTION, Decision.fromResult(isAllowed, logsDenial)));
    CompletableFuture<?> all =
        others.isEmpty()
            ? grant
            : CompletableFuture.allOf(
                grant,
                plugin
                    .decideChecks(request, others)
                    .thenAccept(results ->
                        results.forEach((check, isAllowed) ->
                            decisions.put(
                                check,
                                Decision.fromResult(
                                    isAllowed, others.getOrDefault(check, false))))));
    return all.exceptionally(failure -> {
      if (AuthorizerPlugin.isStarting(failure)
          || Futures.unwrapFailure(failure) instanceof NodeGrants.UnconfirmedGrantException) {
        throw new CompletionException(Futures.unwrapFailure(failure));
      }
      checks.keySet().forEach(check -> decisions.putIfAbsent(check, Decision.FAILED));
      return null;
    });
  }

  private void runHandlerAfter(CompletableFuture<?> decision) {
    exchange
        .connection()
        .pauseUntil(
            decision,
            (_, failure) -> {
              if (failure == null) {
                runHandler();
              } else {
                // Clients retry after a disconnect, but a denial is fatal to them.
                LOG.info(
                    "Closing the connection of {}: the authorizer {}",
                    exchange.principal(),
                    AuthorizerPlugin.isStarting(failure)
                        ? "is still starting"
                        : "cannot confirm its CLUSTER_ACTION");
                exchange.closeConnection();
              }
            });
  }

  private void runHandler() {
    runCount++;
    var run = new RequestDecisions(plugin, request, decisions);
    handler.accept(new DecidedExchange<>(exchange, run, this));
  }

  /** Whether the answer of {@code run} may reach the client. */
  boolean isValid(RequestDecisions run) {
    // An empty listing would be a wrong answer.
    return run.getMissingChecks().isEmpty() && !(run.hasFilteredByFailure() && isRepeatableApi());
  }

  /** Runs {@code sender} once the plug-in has been asked to log each denial of {@code run}. */
  void acceptRun(RequestDecisions run, Runnable sender) {
    Map<Check, Boolean> denials = run.listUnloggedDenials();
    if (denials.isEmpty()) {
      sender.run();
    } else {
      Futures.handleResult(plugin.decideChecks(request, denials), (_, _) -> sender.run());
    }
  }

  void rejectRun(RequestDecisions run) {
    ApiKey api = exchange.api();
    if (run.getMissingChecks().isEmpty()) {
      LOG.info(
          "Closing the connection of {}: the authorizer has failed to filter the response to its {}",
          exchange.principal(),
          api);
      exchange.closeConnection();
      return;
    }
    // A Fetch advances its session even without a permission.
    boolean isRepeatable = isRepeatableApi() || (!run.hasAllowed() && api != ApiKey.FETCH);
    if (isRepeatable && runCount < MAX_RUN_COUNT) {
      runHandlerAfter(decideChecks(run.getMissingChecks()));
    } else {
      LOG.info(
          "Closing the connection of {}: its {} needed {}, which the authorizer had not decided",
          exchange.principal(),
          api,
          run.getMissingChecks().keySet().iterator().next());
      learned.addChecks(request, run.getMissingChecks().keySet());
      exchange.closeConnection();
    }
  }

  private boolean isRepeatableApi() {
    ApiKey api = exchange.api();
    return REPEATABLE_APIS.contains(api)
        || api.name().startsWith("LIST_")
        || api.name().contains("DESCRIBE");
  }
}
