package io.towline.protocol;

/** A response with a top-level error code, to a request that only the active controller serves. */
public interface ControllerResponse extends Response {
  short errorCode();

  default boolean isNotController() {
    return errorCode() == ErrorCode.NOT_CONTROLLER.code();
  }
}
