package io.towline.server.client;

import io.towline.protocol.ErrorCode;
import java.io.IOException;

/** A request that got no response or an error. Its message is complete without the class name. */
public sealed class RequestException extends IOException permits DenialException {
  public RequestException(String message) {
    super(message);
  }

  /** Throws unless {@code errorCode} is zero. */
  public static void requireSuccess(String operation, short errorCode) throws RequestException {
    if (errorCode != ErrorCode.NONE.code()) {
      ErrorCode error = ErrorCode.forCode(errorCode);
      String message = "%s failed with %s".formatted(operation, error);
      throw error.isDenial() ? new DenialException(message) : new RequestException(message);
    }
  }
}
