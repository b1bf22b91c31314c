package io.towline.server.exit;

/** A failure that the user can correct. Its message is shown without a stack trace. */
public final class CommandException extends RuntimeException {
  public CommandException(String message) {
    super(message);
  }
}
