package io.towline.storage;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Stored bytes are not what was written. */
public final class CorruptLogException extends UnreadableLogException {
  /** The index file that lets recovery skip the corrupt bytes, if they are in a segment. */
  private final transient @Nullable Path indexFile;

  public CorruptLogException(String message) {
    this(message, null);
  }

  public CorruptLogException(String message, @Nullable Path indexFile) {
    super(message, null);
    this.indexFile = indexFile;
  }

  public @Nullable Path getIndexFile() {
    return indexFile;
  }
}
