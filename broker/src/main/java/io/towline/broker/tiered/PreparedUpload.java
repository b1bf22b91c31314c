package io.towline.broker.tiered;

import io.towline.storage.log.PartitionLog;
import io.towline.storage.remote.RemoteSegment;
import io.towline.storage.remote.RemoteStore;

/**
 * A range of a log, with the files and indexes of its upload.
 *
 * @param segment its state is COPY_STARTED
 * @param changeCount see {@link #countChanges}
 */
record PreparedUpload(RemoteSegment segment, RemoteStore.Upload upload, long changeCount) {
  /**
   * Returns a count that grows whenever the committed bytes in the files of {@code log} may change.
   */
  static long countChanges(PartitionLog log) {
    synchronized (log) {
      return log.getSegments().getTruncationCount() + log.getSegments().getReplacementCount();
    }
  }
}
