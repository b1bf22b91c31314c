package io.towline.server.client;

/** A refusal of the tool's credentials or permissions, which a retry does not change. */
public final class DenialException extends RequestException {
  DenialException(String message) {
    super(message);
  }
}
