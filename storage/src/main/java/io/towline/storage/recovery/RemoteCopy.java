package io.towline.storage.recovery;

import java.io.IOException;
import java.nio.ByteBuffer;

/** Another replica of a partition, from which a damaged range of the local log can be read. */
public interface RemoteCopy {
  /**
   * Blocks until it has some batches, from the one that holds {@code offset} or the first after it.
   * They are unverified, and may belong to a log that has diverged.
   */
  ByteBuffer read(long offset) throws IOException;

  /**
   * Whether this replica marks its lost segments with fillers, and has not diverged. It then lacks
   * the last value of a key only after a tombstone or an unclean election.
   */
  default boolean hasReliableGaps() {
    return false;
  }
}
