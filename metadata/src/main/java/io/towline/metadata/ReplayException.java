package io.towline.metadata;

/** A record contradicts the state that it is applied to. It would halt a stock controller. */
public final class ReplayException extends IllegalStateException {
  public ReplayException(String message) {
    super(message);
  }

  public ReplayException(String message, Throwable cause) {
    super(message, cause);
  }
}
