package io.towline.network.sasl;

import java.util.Optional;

/** The client's side of one authentication. */
public interface SaslClientExchange {
  byte[] createFirstToken();

  /** Returns the next token, or none if the exchange is complete; or throws {@link SaslFailure}. */
  Optional<byte[]> evaluate(byte[] challenge);
}
