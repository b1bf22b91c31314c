package io.towline.network.transport.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.towline.network.ConnectionException.Reason;
import io.towline.network.VersionRange;
import io.towline.network.sasl.SaslClientConfig;
import io.towline.network.sasl.SaslClientExchange;
import io.towline.network.sasl.SaslFailure;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.common.SaslAuthenticateRequest;
import io.towline.protocol.message.common.SaslAuthenticateResponse;
import io.towline.protocol.message.common.SaslHandshakeRequest;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The SASL session of one outbound connection. All state belongs to the connection's event loop.
 */
final class ClientLogin {
  private static final double REAUTHENTICATION_FRACTION = 0.85;

  private final ClientConnection connection;
  private final @Nullable SaslClientConfig sasl;
  private final Runnable successListener;
  private boolean hasSessionDeadline;
  private long reauthenticationTimeNanos;

  ClientLogin(
      ClientConnection connection, @Nullable SaslClientConfig sasl, Runnable successListener) {
    this.connection = connection;
    this.sasl = sasl;
    this.successListener = successListener;
  }

  boolean isReauthenticationDue() {
    return hasSessionDeadline && System.nanoTime() - reauthenticationTimeNanos > 0;
  }

  /** Starts a session, or succeeds at once without SASL. A refusal fails the connection. */
  void authenticate() {
    SaslClientConfig config = sasl;
    if (config == null) {
      successListener.run();
      return;
    }
    String mechanism = config.mechanism().saslName();
    connection.sendHandshake(
        new SaslHandshakeRequest(mechanism),
        VersionRange.atLeast(1),
        response -> {
          if (response.errorCode() == ErrorCode.NONE.code()) {
            SaslClientExchange exchange = config.login().startExchange(connection.getHost());
            runStep(exchange::createFirstToken, token -> sendToken(exchange, token));
          } else {
            connection.fail(
                Reason.AUTHENTICATION_FAILED,
                "SaslHandshake for %s returned %s; the peer offers %s"
                    .formatted(
                        mechanism, ErrorCode.forCode(response.errorCode()), response.mechanisms()));
          }
        });
  }

  private void sendToken(SaslClientExchange exchange, byte[] token) {
    connection.sendHandshake(
        new SaslAuthenticateRequest(token),
        VersionRange.ALL,
        response -> {
          if (response.errorCode() != ErrorCode.NONE.code()) {
            throw new SaslFailure(
                ErrorCode.forCode(response.errorCode()) + ": " + response.errorMessage());
          }
          runStep(
              () -> exchange.evaluate(response.authBytes()),
              nextToken ->
                  nextToken.ifPresentOrElse(
                      next -> sendToken(exchange, next), () -> startSession(response)));
        });
  }

  private <T> void runStep(Supplier<T> step, Consumer<T> handler) {
    connection.continueLogin(requireNonNull(sasl).login().runStep(step), handler);
  }

  private void startSession(SaslAuthenticateResponse response) {
    long lifetimeNanos = MILLISECONDS.toNanos(response.sessionLifetimeMs());
    hasSessionDeadline = lifetimeNanos > 0;
    reauthenticationTimeNanos =
        System.nanoTime() + (long) (lifetimeNanos * REAUTHENTICATION_FRACTION);
    successListener.run();
  }
}
