package io.towline.network.transport.server;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.towline.config.plugin.PluginExecutor;
import io.towline.network.ApiRegistry;
import io.towline.network.Caller;
import io.towline.network.Exchange;
import io.towline.network.Futures;
import io.towline.network.PrincipalBuilder;
import io.towline.network.SecurityProtocol;
import io.towline.network.sasl.RetriableSaslFailure;
import io.towline.network.sasl.SaslFailure;
import io.towline.network.sasl.SaslMechanism;
import io.towline.network.sasl.SaslServerConfig;
import io.towline.network.sasl.SaslServerExchange;
import io.towline.protocol.ApiKey;
import io.towline.protocol.EmptyArrays;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Principal;
import io.towline.protocol.message.common.SaslAuthenticateRequest;
import io.towline.protocol.message.common.SaslAuthenticateResponse;
import io.towline.protocol.message.common.SaslHandshakeRequest;
import io.towline.protocol.message.common.SaslHandshakeResponse;
import java.net.InetAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Establishes who is behind an accepted connection, by TLS and SASL, and keeps that current. */
final class ConnectionIdentity {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionIdentity.class);

  private final ServerConnection connection;
  private final ListenerContext listener;
  private Caller caller;
  private boolean isAuthenticated;
  private @Nullable SaslMechanism mechanism;

  /** The SASL exchange in progress. */
  private @Nullable SaslServerExchange sasl;

  /** After SaslHandshake v0, tokens travel as whole frames instead of in SaslAuthenticate. */
  private boolean expectsUnframedTokens;

  private @Nullable SSLSession tlsSession;
  private boolean hasSessionDeadline;
  private long sessionDeadlineNanos;

  private record EvaluatedStep(
      SaslServerExchange.Step step, PrincipalBuilder.@Nullable BuiltPrincipal built) {}

  ConnectionIdentity(ServerConnection connection, InetAddress address, ListenerContext listener) {
    this.connection = connection;
    this.listener = listener;
    caller = new Caller(Principal.ANONYMOUS, address, listener.authorizer());
    isAuthenticated =
        listener.endpoint().protocol() == SecurityProtocol.PLAINTEXT
            && listener.security().principalBuilder() == null;
  }

  /** Registers the SASL APIs, which every listener advertises. */
  static void registerApis(ApiRegistry registry) {
    registry.register(
        SaslHandshakeRequest.class, exchange -> getIdentity(exchange).handleHandshake(exchange));
    registry.register(
        SaslAuthenticateRequest.class,
        exchange -> getIdentity(exchange).handleAuthenticate(exchange));
  }

  Caller getCaller() {
    return caller;
  }

  boolean isAuthenticated() {
    return isAuthenticated;
  }

  int getMaxFrameBytes() {
    // Without SASL, requests can arrive while a plug-in builds the principal.
    return isAuthenticated || listener.security().sasl() == null
        ? listener.options().maxRequestBytes()
        : listener.options().maxUnauthenticatedBytes();
  }

  /** Call it once the connection is accepted. */
  void start() {
    PrincipalBuilder builder = listener.security().principalBuilder();
    if (builder != null && listener.endpoint().protocol() == SecurityProtocol.PLAINTEXT) {
      buildPrincipal(builder);
    }
  }

  void completeTlsHandshake(SslHandshakeCompletionEvent completion, SSLSession session) {
    tlsSession = session;
    PrincipalBuilder builder = listener.security().principalBuilder();
    if (!completion.isSuccess()) {
      // A peer that only probes the port closes before the handshake, which is not a failure.
      if (completion.cause() instanceof SSLException e) {
        reject(
            "the TLS handshake failed: "
                + e.getClass().getSimpleName()
                + (e instanceof NotSslRecordException ? "" : ": " + e.getMessage()));
      }
    } else if (listener.security().sasl() == null && builder != null) {
      buildPrincipal(builder);
    } else if (listener.security().sasl() == null) {
      try {
        setPrincipal(requireNonNull(listener.security().tls()).getPrincipal(session), null);
      } catch (SSLException e) {
        reject(String.valueOf(e.getMessage()));
      }
    }
  }

  /** Returns whether a request of {@code api} may be handled; if not, closes the connection. */
  boolean admitRequest(ApiKey api) {
    boolean isExpired = hasSessionDeadline && System.nanoTime() - sessionDeadlineNanos > 0;
    if (api == ApiKey.SASL_HANDSHAKE
        || api == ApiKey.SASL_AUTHENTICATE
        || (api == ApiKey.API_VERSIONS && sasl == null && !isExpired)) {
      return true;
    }
    if (isAuthenticated && sasl == null && !isExpired) {
      boolean canAuthorize = listener.authorizer().canDecide(caller.principal());
      if (!canAuthorize) {
        closeUntilLoaded(
            "the ACLs for %s, which is not in super.users".formatted(caller.principal()));
      }
      return canAuthorize;
    }
    reject(
        "received %s %s"
            .formatted(
                api, isExpired ? "after the SASL session expired" : "before authentication"));
    return false;
  }

  /** Takes {@code frame} as a SASL token, if one is expected outside a request. */
  boolean consumeUnframedToken(ByteBuffer frame) {
    if (!expectsUnframedTokens) {
      return false;
    }
    byte[] token = new byte[frame.limit()];
    frame.get(0, token);
    evaluateToken(
        token,
        response ->
            connection.writeFrame(
                writer -> writer.writeRaw(response.authBytes(), 0, response.authBytes().length)),
        () -> {});
    return true;
  }

  void reject(String reason) {
    logFailure(reason);
    connection.close();
  }

  private static ConnectionIdentity getIdentity(Exchange<?, ?> exchange) {
    return ((ServerConnection) exchange.connection()).getIdentity();
  }

  private void handleHandshake(Exchange<SaslHandshakeRequest, SaslHandshakeResponse> exchange) {
    SaslServerConfig config = listener.security().sasl();
    if (config == null || (isAuthenticated && exchange.version() == 0)) {
      exchange.sendResponse(
          new SaslHandshakeResponse(ErrorCode.ILLEGAL_SASL_STATE.code(), List.of()));
      return;
    }
    SaslMechanism requested = config.findMechanism(exchange.request().mechanism()).orElse(null);
    if (requested == null || sasl != null || (mechanism != null && !mechanism.equals(requested))) {
      ErrorCode error =
          requested == null ? ErrorCode.UNSUPPORTED_SASL_MECHANISM : ErrorCode.ILLEGAL_SASL_STATE;
      rejectAfterDelay(
          "SaslHandshake for '%.200s' got %s".formatted(exchange.request().mechanism(), error),
          () ->
              exchange.sendResponse(
                  new SaslHandshakeResponse(error.code(), config.getMechanismNames())));
      return;
    }
    if (!config.canAuthenticate(requested)) {
      closeUntilLoaded("the SCRAM credentials");
      exchange.sendNoResponse();
      return;
    }
    mechanism = requested;
    sasl = config.startExchange(requested);
    expectsUnframedTokens = exchange.version() == 0;
    exchange.sendResponse(
        new SaslHandshakeResponse(ErrorCode.NONE.code(), config.getMechanismNames()));
  }

  private void handleAuthenticate(
      Exchange<SaslAuthenticateRequest, SaslAuthenticateResponse> exchange) {
    if (sasl == null) {
      exchange.sendResponse(
          createError(ErrorCode.ILLEGAL_SASL_STATE, "No SASL exchange is in progress"));
      return;
    }
    // The reason stays in the log, since it would tell a client which users exist.
    evaluateToken(
        exchange.request().authBytes(),
        exchange::sendResponse,
        () ->
            exchange.sendResponse(
                createError(
                    ErrorCode.SASL_AUTHENTICATION_FAILED,
                    "Authentication failed: invalid credentials")));
  }

  private void evaluateToken(
      byte[] token, Consumer<SaslAuthenticateResponse> responder, Runnable refusal) {
    connection.pauseUntil(
        CompletableFuture.completedFuture(token)
            .thenCompose(requireNonNull(sasl)::evaluate)
            .thenCompose(this::addBuiltPrincipal),
        (step, failure) -> {
          if (failure != null) {
            Throwable cause = Futures.unwrapFailure(failure);
            if (cause instanceof RetriableSaslFailure
                || cause instanceof TimeoutException
                || cause instanceof RejectedExecutionException) {
              // Clients retry after a disconnect, but not after a refusal.
              reject(String.valueOf(cause.getMessage()));
              return;
            }
            // The message of another exception may contain the token.
            rejectAfterDelay(
                cause instanceof SaslFailure e ? e.getMessage() : cause.getClass().getName(),
                refusal);
            return;
          }
          try {
            responder.accept(applyStep(requireNonNull(step)));
          } catch (SaslFailure e) {
            rejectAfterDelay(e.getMessage(), refusal);
          }
        });
  }

  /** Runs on any thread, while the connection is paused. */
  private CompletableFuture<EvaluatedStep> addBuiltPrincipal(SaslServerExchange.Step step) {
    PrincipalBuilder builder = listener.security().principalBuilder();
    if (builder == null || step.principal() == null) {
      return CompletableFuture.completedFuture(new EvaluatedStep(step, null));
    }
    var result =
        new PrincipalBuilder.SaslResult(
            requireNonNull(mechanism).saslName(), step.principal(), step.server(), step.token());
    return builder
        .buildPrincipal(caller.address(), tlsSession, result)
        .thenApply(built -> new EvaluatedStep(step, built));
  }

  private void buildPrincipal(PrincipalBuilder builder) {
    connection.pauseUntil(
        builder.buildPrincipal(caller.address(), tlsSession, null),
        (built, failure) -> {
          if (failure == null) {
            setPrincipal(requireNonNull(built).principal(), built);
          } else {
            reject("the principal builder failed: " + PluginExecutor.describeFailure(failure));
          }
        });
  }

  private SaslAuthenticateResponse applyStep(EvaluatedStep evaluated) {
    SaslServerExchange.Step step = evaluated.step();
    Principal principal =
        evaluated.built() == null ? step.principal() : evaluated.built().principal();
    long lifetimeMs = 0;
    if (principal != null) {
      if (isAuthenticated && !principal.equals(caller.principal())) {
        throw new SaslFailure("%s re-authenticated as %s".formatted(caller.principal(), principal));
      }
      lifetimeMs =
          requireNonNull(listener.security().sasl())
              .getSessionLifetimeMs(requireNonNull(mechanism), step.expiryTimeMs());
      hasSessionDeadline = lifetimeMs > 0;
      sessionDeadlineNanos =
          System.nanoTime() + Math.min(MILLISECONDS.toNanos(lifetimeMs), Long.MAX_VALUE / 2);
      sasl = null;
      expectsUnframedTokens = false;
      setPrincipal(principal, evaluated.built());
    }
    return new SaslAuthenticateResponse(ErrorCode.NONE.code(), "", step.challenge(), lifetimeMs);
  }

  private static SaslAuthenticateResponse createError(ErrorCode error, String message) {
    return new SaslAuthenticateResponse(error.code(), message, EmptyArrays.BYTES, 0);
  }

  private void setPrincipal(Principal principal, PrincipalBuilder.@Nullable BuiltPrincipal built) {
    caller = new Caller(principal, caller.address(), listener.authorizer(), built);
    isAuthenticated = true;
  }

  /** Clients retry after a disconnect, but a denial or a failed login is fatal to them. */
  private void closeUntilLoaded(String missingData) {
    LOG.info(
        "Closing the connection from {} on {}: this node has not caught up with the quorum, and lacks {}",
        caller.address().getHostAddress(),
        listener.endpoint().listenerName(),
        missingData);
    connection.close();
  }

  private void rejectAfterDelay(String reason, Runnable reply) {
    logFailure(reason);
    connection.closeAfter(requireNonNull(listener.security().sasl()).failureDelayMs(), reply);
  }

  private void logFailure(String reason) {
    listener.counters().failedAuthentications.increment();
    LOG.info(
        "Failed authentication from {} on {}: {}",
        caller.address().getHostAddress(),
        listener.endpoint().listenerName(),
        reason);
  }
}
