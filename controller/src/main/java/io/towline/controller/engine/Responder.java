package io.towline.controller.engine;

import io.towline.protocol.ErrorCode;

/**
 * Delivers the response to one request.
 *
 * @param <R> the response type
 */
@FunctionalInterface
public interface Responder<R> {
  /** Sends {@code response}; {@code error} is NONE unless the whole request has failed. */
  void sendResponse(R response, ErrorCode error);
}
