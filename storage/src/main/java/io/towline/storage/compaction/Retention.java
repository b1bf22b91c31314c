package io.towline.storage.compaction;

import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import io.towline.storage.segment.Segment;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a log's time and size limits, which remove whole segments below the high watermark. */
public final class Retention {
  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

  private Retention() {}

  /** Raises the start offset, and returns whether any segment's file can now be deleted. */
  public static boolean apply(PartitionLog log, long nowMs) {
    LogPolicy policy = log.getPolicy();
    if (!policy.deletes()) {
      return false;
    }
    synchronized (log) {
      long startOffset = log.getStartOffset();
      long remainingBytes = log.getSizeBytes();
      for (Segment segment : log.getSegments().copySegments()) {
        if (segment.getSizeBytes() == 0 || segment.getEndOffset() > log.getHighWatermark()) {
          break;
        }
        remainingBytes -= segment.getSizeBytes();
        // A segment without timestamps has no age: it expires with the next one that has.
        boolean hasAge = segment.getMaxTimestamp() >= 0;
        if ((policy.retentionBytes() >= 0 && remainingBytes >= policy.retentionBytes())
            || (hasAge
                && policy.retentionMs() >= 0
                && nowMs - segment.getMaxTimestamp() > policy.retentionMs())) {
          startOffset = segment.getEndOffset();
        } else if (hasAge) {
          break;
        }
      }
      if (startOffset <= log.getStartOffset()) {
        return false;
      }
      LOG.info(
          "Retention deletes offsets {} to {} of {}",
          log.getStartOffset(),
          startOffset,
          log.getDirectory());
      log.deletePrefix(startOffset);
      return true;
    }
  }
}
