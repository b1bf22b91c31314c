package io.towline.storage;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The first offset of each leader epoch in a log. Immutable and free of I/O.
 *
 * @param entries strictly increasing in both epoch and start offset
 */
public record EpochCache(List<Entry> entries) {
  public static final int NO_EPOCH = -1;
  public static final EpochCache EMPTY = new EpochCache(List.of());

  /** An epoch and the offset of its first record. */
  public record Entry(int epoch, long startOffset) {}

  /** An epoch and the offset after its last record. */
  public record EpochEnd(int epoch, long endOffset) {}

  public EpochCache {
    entries = List.copyOf(entries);
  }

  /** Returns the latest epoch, or {@link #NO_EPOCH}. */
  public int getLastEpoch() {
    return entries.isEmpty() ? NO_EPOCH : entries.getLast().epoch;
  }

  /** Returns the epoch of the record at {@code offset}, or {@link #NO_EPOCH} before the first. */
  public int getEpochAt(long offset) {
    for (Entry entry : entries.reversed()) {
      if (entry.startOffset <= offset) {
        return entry.epoch;
      }
    }
    return NO_EPOCH;
  }

  /**
   * Returns the greatest epoch that is at most {@code epoch}, with its end: the start of the next
   * epoch, or {@code logEndOffset} for the last. An {@code epoch} below all entries is returned
   * itself, ending where the first entry starts. An empty cache has no answer.
   */
  public Optional<EpochEnd> findEnd(int epoch, long logEndOffset) {
    long endOffset = logEndOffset;
    for (int index = entries.size() - 1; index >= 0; index--) {
      Entry entry = entries.get(index);
      if (entry.epoch <= epoch) {
        return Optional.of(new EpochEnd(entry.epoch, endOffset));
      }
      endOffset = entry.startOffset;
    }
    return entries.isEmpty() ? Optional.empty() : Optional.of(new EpochEnd(epoch, endOffset));
  }

  /**
   * Records that the log has {@code epoch} from {@code startOffset} on. This replaces a last entry
   * that has no records, such as that of a leader that wrote nothing.
   *
   * @throws IllegalArgumentException if the epoch of an earlier record is greater
   */
  public EpochCache assign(int epoch, long startOffset) {
    if (epoch == getLastEpoch()) {
      return this;
    }
    EpochCache prefix = truncateFromEnd(startOffset);
    if (epoch < prefix.getLastEpoch()) {
      throw new IllegalArgumentException(
          "epoch=%d at startOffset=%d is below the previous epoch=%d"
              .formatted(epoch, startOffset, prefix.getLastEpoch()));
    }
    if (epoch == prefix.getLastEpoch()) {
      return prefix;
    }
    var extended = new ArrayList<>(prefix.entries);
    extended.add(new Entry(epoch, startOffset));
    return new EpochCache(extended);
  }

  /** Removes the epochs that start at or after {@code endOffset}. */
  public EpochCache truncateFromEnd(long endOffset) {
    return new EpochCache(entries.stream().filter(entry -> entry.startOffset < endOffset).toList());
  }

  /** Removes the epochs that end at or before {@code startOffset}, and starts the next there. */
  public EpochCache truncateFromStart(long startOffset) {
    if (entries.isEmpty() || entries.getFirst().startOffset >= startOffset) {
      return this;
    }
    var remaining = new ArrayList<Entry>();
    remaining.add(new Entry(getEpochAt(startOffset), startOffset));
    entries.stream().filter(entry -> entry.startOffset > startOffset).forEach(remaining::add);
    return new EpochCache(remaining);
  }
}
