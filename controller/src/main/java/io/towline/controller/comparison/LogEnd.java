package io.towline.controller.comparison;

/**
 * Where a log, or its prefix up to some epoch, ends. Later logs compare higher.
 *
 * @param epoch the epoch of the last record, or {@link #NO_EPOCH} if there is none
 */
record LogEnd(int epoch, long offset) implements Comparable<LogEnd> {
  static final int NO_EPOCH = -1;

  @Override
  public int compareTo(LogEnd other) {
    return epoch != other.epoch
        ? Integer.compare(epoch, other.epoch)
        : Long.compare(offset, other.offset);
  }
}
