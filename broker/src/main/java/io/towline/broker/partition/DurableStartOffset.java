package io.towline.broker.partition;

import io.towline.storage.Revision;
import io.towline.storage.log.PartitionLog;
import org.jspecify.annotations.Nullable;

/** The start offsets that a log keeps after a power loss. Its replica's lock guards it. */
final class DurableStartOffset {
  /** A state of the log with a higher start offset, whose sync is awaited. */
  private record Pending(long startOffset, Revision revision, long prefixChangeCount) {}

  private final PartitionLog log;
  private long offset;
  private long localOffset;
  private @Nullable Pending pending;

  DurableStartOffset(PartitionLog log, long offset) {
    this.log = log;
    this.offset = offset;
    localOffset = offset;
  }

  /** Returns a lower bound, which reaches the log's start offset as the caller polls. */
  long getOffset() {
    if (log.getLogStartOffset() != offset) {
      updateOffsets();
    }
    return Math.min(offset, log.getLogStartOffset());
  }

  /** The same for the local start offset. */
  long getLocalOffset() {
    if (log.getStartOffset() != localOffset) {
      updateOffsets();
    }
    return Math.min(localOffset, log.getStartOffset());
  }

  private void updateOffsets() {
    if (pending == null) {
      pending =
          new Pending(
              log.getLogStartOffset(), log.getRevision(), log.getRemotePrefix().getChangeCount());
    }
    if (log.isDurable(pending.revision)
        && log.getRemotePrefix().getDurableChangeCount() >= pending.prefixChangeCount) {
      offset = pending.startOffset;
      localOffset = pending.revision.startOffset();
      pending = null;
    }
  }
}
