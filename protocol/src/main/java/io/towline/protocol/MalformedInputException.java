package io.towline.protocol;

/** Bytes from a peer or a file that do not follow the wire format. */
public class MalformedInputException extends RuntimeException {
  public MalformedInputException(String message) {
    super(message);
  }

  public MalformedInputException(String message, Throwable cause) {
    super(message, cause);
  }
}
