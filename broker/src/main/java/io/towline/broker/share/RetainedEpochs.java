package io.towline.broker.share;

import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.storage.EpochCache;
import java.util.ArrayList;
import java.util.List;

/**
 * A log's epochs, with those of the deleted records that a share partition has passed. An unclean
 * election can restore a log with other records at their offsets.
 */
final class RetainedEpochs {
  private List<EpochCache.Entry> entries;

  /** The end of the records that {@link #entries} describes. */
  private long endOffset;

  /** {@code stored} belongs to a state that is valid in this log up to {@code stateEndOffset}. */
  RetainedEpochs(ShareLogEpochs stored, long stateEndOffset) {
    endOffset = stateEndOffset;
    entries =
        stored.starts().stream()
            .filter(start ->
                stored.coversOffsetsBelow(stateEndOffset) && start.startOffset() < stateEndOffset)
            .map(start -> new EpochCache.Entry(start.epoch(), start.startOffset()))
            .toList();
  }

  /**
   * Adds the log's current {@code history}, and returns all epochs.
   *
   * <p>Records that were deleted unseen count toward the log's first epoch, or toward {@code
   * leaderEpoch} if an emptied log has none. A log that has that epoch is equal below it. In any
   * other log the group restarts at those records, none of which it has received.
   */
  EpochCache mergeHistory(EpochCache history, long logEndOffset, int leaderEpoch) {
    List<EpochCache.Entry> current =
        history.entries().isEmpty()
            ? List.of(new EpochCache.Entry(leaderEpoch, logEndOffset))
            : history.entries();
    int firstEpoch = current.getFirst().epoch();
    long earlierEndOffset =
        entries.stream()
            .filter(entry -> entry.epoch() >= firstEpoch)
            .mapToLong(EpochCache.Entry::startOffset)
            .findFirst()
            .orElse(endOffset);
    long firstOffset = Math.min(earlierEndOffset, current.getFirst().startOffset());
    var merged = new ArrayList<>(new EpochCache(entries).truncateFromEnd(firstOffset).entries());
    merged.add(new EpochCache.Entry(firstEpoch, firstOffset));
    merged.addAll(current.subList(1, current.size()));
    entries = merged;
    endOffset = logEndOffset;
    return new EpochCache(merged);
  }
}
