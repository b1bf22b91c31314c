package io.towline.storage;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Stored bytes are not what was written. */
public final class CorruptLogException extends UnreadableLogException {
  public CorruptLogException(String message) {
    this(message, null);
  }

  public CorruptLogException(String message, @Nullable Path indexFile) {
    super(message, null, indexFile);
  }
}
