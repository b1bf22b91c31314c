package io.towline.network;

import java.io.IOException;

/** Why a request or an outbound connection failed. It carries no stack trace. */
public final class ConnectionException extends IOException {
  /** The kinds of failure. */
  public enum Reason {
    /** The host is up and nothing listens on the port. */
    REFUSED,
    /** The peer closed or reset an established connection. */
    RESET,
    /** A request or the connection attempt timed out, which closes the connection. */
    TIMED_OUT,
    /** The name did not resolve, or there is no route. */
    UNREACHABLE,
    /** The TLS handshake or SASL failed. */
    AUTHENTICATION_FAILED,
    /** The peer has no acceptable version of the API. The request was not sent. */
    UNSUPPORTED_VERSION,
    /** The peer's response could not be decoded. */
    MALFORMED_RESPONSE,
    /** The sender is closed, or has too many requests in flight. */
    CLOSED
  }

  private final Reason reason;

  public ConnectionException(Reason reason, String message) {
    super(message);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
