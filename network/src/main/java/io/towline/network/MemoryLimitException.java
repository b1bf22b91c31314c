package io.towline.network;

/** A request needs more memory than its traffic class has left, or its connection has closed. */
public final class MemoryLimitException extends RuntimeException {
  public MemoryLimitException(String message) {
    super(message, null, false, false);
  }
}
