package io.towline.network;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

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
  private final boolean isUnsent;
  private final boolean hasReceivedFin;

  public ConnectionException(Reason reason, String message) {
    this(reason, message, false, false);
  }

  private ConnectionException(
      Reason reason, @Nullable String message, boolean isUnsent, boolean hasReceivedFin) {
    super(message);
    this.reason = reason;
    this.isUnsent = isUnsent;
    this.hasReceivedFin = hasReceivedFin;
  }

  /** Returns the {@link Reason#RESET} of a connection that the peer has ended with a FIN. */
  public static ConnectionException createForFin(String message) {
    return new ConnectionException(Reason.RESET, message, false, true);
  }

  /** See {@link Connection#hasReceivedFin}. */
  public boolean hasReceivedFin() {
    return hasReceivedFin;
  }

  /** Returns this failure for a request of which no byte was written. */
  public ConnectionException toUnsent() {
    return new ConnectionException(reason, getMessage(), true, hasReceivedFin);
  }

  /** Returns whether the peer cannot have received the request. False means that it may have. */
  public boolean isUnsent() {
    return isUnsent;
  }

  public Reason getReason() {
    return reason;
  }

  @Override
  public synchronized Throwable fillInStackTrace() {
    return this;
  }
}
