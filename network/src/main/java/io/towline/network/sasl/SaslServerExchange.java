package io.towline.network.sasl;

import io.towline.network.VerifiedToken;
import io.towline.protocol.Principal;
import java.util.concurrent.CompletableFuture;
import javax.security.sasl.SaslServer;
import org.jspecify.annotations.Nullable;

/** The server's side of one authentication. */
public interface SaslServerExchange {
  /**
   * The reply to one token.
   *
   * @param principal the authenticated identity; null while further tokens are expected
   * @param expiryTimeMs when the credential expires, or {@link Long#MAX_VALUE}
   * @param server the completed exchange, if the mechanism runs on the JDK's SASL interface
   * @param token the token, if the built-in OAUTHBEARER has completed the exchange
   */
  record Step(
      byte[] challenge,
      @Nullable Principal principal,
      long expiryTimeMs,
      @Nullable SaslServer server,
      VerifiedToken.@Nullable Login token) {
    public Step(byte[] challenge, @Nullable Principal principal, long expiryTimeMs) {
      this(challenge, principal, expiryTimeMs, null, null);
    }
  }

  /**
   * Evaluates the client's next token without blocking. The result may complete on any thread, and
   * the connection handles nothing until then. A refusal is a {@link SaslFailure}, thrown or in the
   * result.
   */
  CompletableFuture<Step> evaluate(byte[] token);
}
