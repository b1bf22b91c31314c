package io.towline.network.sasl;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.towline.config.plugin.PluginExecutor;
import io.towline.protocol.EmptyArrays;
import io.towline.protocol.Principal;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.regex.Pattern;
import javax.security.sasl.SaslException;
import javax.security.sasl.SaslServer;
import org.ietf.jgss.GSSException;

/**
 * Authenticates clients with a {@link SaslServer}, whose calls may block and run on {@code
 * executor}.
 */
public final class JdkAuthenticator implements SaslMechanism.Authenticator {
  /** Logins are short, but a plug-in's may wait for a directory or an identity provider. */
  public static final int THREAD_COUNT = 32;

  /** Stock's negotiated property for the expiry time of a credential. */
  private static final String EXPIRY_PROPERTY = "CREDENTIAL.LIFETIME.MS";

  /**
   * A client (21) or a ticket (33) that is not valid yet, and a suspected replay (34). The JDK
   * exposes the error code only in this text.
   */
  private static final Pattern TRANSIENT_KERBEROS_ERROR = Pattern.compile("[^(]*+\\((21|33|34)\\)");

  private final PluginExecutor executor;
  private final Callable<SaslServer> serverFactory;
  private final Function<SaslServer, Principal> principalReader;
  private final Runnable closeTask;

  public JdkAuthenticator(
      PluginExecutor executor,
      Callable<SaslServer> serverFactory,
      Function<SaslServer, Principal> principalReader,
      Runnable closeTask) {
    this.executor = executor;
    this.serverFactory = serverFactory;
    this.principalReader = principalReader;
    this.closeTask = closeTask;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public SaslServerExchange startExchange() {
    var server = new AtomicReference<SaslServer>();
    return token ->
        executor.submit(() -> {
          if (server.get() == null) {
            server.set(serverFactory.call());
          }
          return evaluateToken(requireNonNull(server.get()), token);
        });
  }

  @Override
  public void close() {
    executor.closeAfter(closeTask::run);
  }

  private SaslServerExchange.Step evaluateToken(SaslServer server, byte[] token) {
    byte[] challenge;
    try {
      challenge = requireNonNullElse(server.evaluateResponse(token), EmptyArrays.BYTES);
    } catch (SaslException e) {
      if (e.getCause() instanceof GSSException cause
          && TRANSIENT_KERBEROS_ERROR.matcher(String.valueOf(cause.getMinorString())).lookingAt()) {
        throw new RetriableSaslFailure(String.valueOf(cause.getMessage()));
      }
      // The message of a plug-in's exception may contain the token.
      throw new SaslFailure(
          "%s refused the token: %s"
              .formatted(
                  server.getMechanismName(),
                  e.getCause() instanceof GSSException cause
                      ? cause.getMessage()
                      : e.getClass().getName()));
    }
    if (!server.isComplete()) {
      return new SaslServerExchange.Step(challenge, null, Long.MAX_VALUE);
    }
    long expiryTimeMs =
        server.getNegotiatedProperty(EXPIRY_PROPERTY) instanceof Long timeMs
            ? timeMs
            : Long.MAX_VALUE;
    return new SaslServerExchange.Step(
        challenge, principalReader.apply(server), expiryTimeMs, server, null);
  }
}
