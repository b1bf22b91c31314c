package io.towline.storage.log;

import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies a log's time and size limits, which remove whole segments below the high watermark. */
final class Retention {
  private static final Logger LOG = LoggerFactory.getLogger(Retention.class);

  private Retention() {}

  /** Raises the start offset, and returns whether any segment's file can now be deleted. */
  static boolean apply(PartitionLog log, long nowMs) {
    LogPolicy policy = log.getPolicy();
    if (!policy.deletes()) {
      return false;
    }
    synchronized (log) {
      long startOffset = log.getStartOffset();
      long remainingBytes = log.getSizeBytes();
      for (Segment segment : log.segments.copySegments()) {
        if (segment.sizeBytes == 0 || segment.endOffset > log.getHighWatermark()) {
          break;
        }
        remainingBytes -= segment.sizeBytes;
        // A segment without timestamps has no age: it expires with the next one that has.
        boolean hasAge = segment.maxTimestamp >= 0;
        if ((policy.retentionBytes() >= 0 && remainingBytes >= policy.retentionBytes())
            || (hasAge
                && policy.retentionMs() >= 0
                && nowMs - segment.maxTimestamp > policy.retentionMs())) {
          startOffset = segment.endOffset;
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
          log.directory);
      log.deletePrefix(startOffset);
      return true;
    }
  }
}
