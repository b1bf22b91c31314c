package io.towline.network.sasl;

/**
 * A failed login whose credential may be valid. The connection closes without an error response,
 * which would be fatal to the client. The message is for the local log and holds no secret.
 */
public final class RetriableSaslFailure extends RuntimeException {
  RetriableSaslFailure(String reason) {
    super(reason, null, false, false);
  }
}
