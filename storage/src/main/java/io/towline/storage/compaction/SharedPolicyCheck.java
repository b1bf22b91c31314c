package io.towline.storage.compaction;

import io.towline.storage.log.PartitionLog;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One call of {@link PartitionLog#hasCurrentPolicy}, which can block, for a whole round of passes.
 * It covers the records that the logs had at this object's creation. Not thread-safe.
 */
public final class SharedPolicyCheck {
  private record Extent(long truncationCount, long endOffset) {}

  private final IdentityHashMap<PartitionLog, Extent> extents = new IdentityHashMap<>();

  /** Null until the first pass that is due. */
  private @Nullable Boolean isCurrent;

  public SharedPolicyCheck(List<PartitionLog> logs) {
    for (PartitionLog log : logs) {
      synchronized (log) {
        extents.put(log, new Extent(log.getSegments().getTruncationCount(), log.getEndOffset()));
      }
    }
  }

  /** Returns the offset below which every record of {@code log} precedes the check. */
  long getCoveredEndOffset(PartitionLog log, long truncationCount) {
    Extent extent = extents.get(log);
    return extent != null && extent.truncationCount() == truncationCount ? extent.endOffset() : 0;
  }

  boolean confirmPolicy(PartitionLog log) {
    if (isCurrent == null) {
      isCurrent = log.hasCurrentPolicy();
    }
    return isCurrent;
  }
}
