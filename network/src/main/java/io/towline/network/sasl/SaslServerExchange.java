package io.towline.network.sasl;

import io.towline.protocol.Principal;
import org.jspecify.annotations.Nullable;

/** The server's side of one authentication. */
public interface SaslServerExchange {
  /**
   * The reply to one token.
   *
   * @param principal the authenticated identity; null while further tokens are expected
   * @param expiryTimeMs when the credential expires, or {@link Long#MAX_VALUE}
   */
  record Step(byte[] challenge, @Nullable Principal principal, long expiryTimeMs) {}

  /** Evaluates the client's next token, or throws {@link SaslFailure}. */
  Step evaluate(byte[] token);
}
