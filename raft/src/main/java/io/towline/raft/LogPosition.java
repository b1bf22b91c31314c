package io.towline.raft;

/**
 * A point in the log: an exclusive end offset and the epoch of the record before it. Also
 * identifies a snapshot.
 */
public record LogPosition(long endOffset, int epoch) implements Comparable<LogPosition> {
  /** The end of a log that has never had a record. */
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  /** Orders by epoch first, as elections do. */
  @Override
  public int compareTo(LogPosition other) {
    return epoch != other.epoch
        ? Integer.compare(epoch, other.epoch)
        : Long.compare(endOffset, other.endOffset);
  }
}
