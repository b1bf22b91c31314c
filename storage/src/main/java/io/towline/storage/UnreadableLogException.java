package io.towline.storage;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Stored bytes are invalid, unreadable or missing. That is no reason to fail the directory: the
 * failed read of a partition's segment has queued its repair.
 */
public sealed class UnreadableLogException extends IOException permits CorruptLogException {
  public UnreadableLogException(String message, @Nullable IOException cause) {
    super(message, cause);
  }
}
