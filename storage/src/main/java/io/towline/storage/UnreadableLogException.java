package io.towline.storage;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Stored bytes are invalid, unreadable or missing. That is no reason to fail the directory: the
 * failed read of a partition's segment has queued its repair.
 */
public sealed class UnreadableLogException extends IOException permits CorruptLogException {
  /** The index file that lets recovery skip the damage, if that is in a segment. */
  private final transient @Nullable Path indexFile;

  public UnreadableLogException(String message, @Nullable IOException cause) {
    this(message, cause, null);
  }

  public UnreadableLogException(
      String message, @Nullable IOException cause, @Nullable Path indexFile) {
    super(message, cause);
    this.indexFile = indexFile;
  }

  public @Nullable Path getIndexFile() {
    return indexFile;
  }
}
