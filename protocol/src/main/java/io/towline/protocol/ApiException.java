package io.towline.protocol;

import java.util.function.Supplier;

/** A refusal that is reported to a client as an error code. It has no stack trace. */
public class ApiException extends RuntimeException {
  private final ErrorCode error;
  private final String message;

  public ApiException(ErrorCode error, String message) {
    super(message, null, false, false);
    this.error = error;
    this.message = message;
  }

  public ApiException(ErrorCode error) {
    this(error, error.defaultMessage());
  }

  public ErrorCode error() {
    return error;
  }

  @Override
  public String getMessage() {
    return message;
  }

  /** Throws INVALID_REQUEST with {@code message} unless {@code condition} holds. */
  public static void requireValidRequest(boolean condition, String message) {
    if (!condition) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, message);
    }
  }

  /** Like {@link #requireValidRequest(boolean, String)}, for a message that has to be built. */
  public static void requireValidRequest(boolean condition, Supplier<String> message) {
    if (!condition) {
      throw new ApiException(ErrorCode.INVALID_REQUEST, message.get());
    }
  }

  /** Throws INVALID_CONFIG with {@code message} unless {@code condition} holds. */
  public static void requireValidConfig(boolean condition, String message) {
    if (!condition) {
      throw new ApiException(ErrorCode.INVALID_CONFIG, message);
    }
  }
}
