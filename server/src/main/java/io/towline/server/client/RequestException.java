package io.towline.server.client;

import io.towline.protocol.ErrorCode;
import java.io.IOException;

/** A request that got no response or an error. Its message is complete without the class name. */
public final class RequestException extends IOException {
  public RequestException(String message) {
    super(message);
  }

  /** Throws unless {@code errorCode} is zero. */
  public static void requireSuccess(String operation, short errorCode) throws RequestException {
    if (errorCode != ErrorCode.NONE.code()) {
      throw new RequestException(
          "%s failed with %s".formatted(operation, ErrorCode.forCode(errorCode)));
    }
  }
}
