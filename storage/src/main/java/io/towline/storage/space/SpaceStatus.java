package io.towline.storage.space;

/**
 * One measurement of a data directory's file system.
 *
 * @param totalBytes 0 if the file system reports no size
 * @param freeBytes includes the {@link BallastFile}, and excludes batches that await their segment
 * @param reserveBytes the free space that producers must leave
 */
public record SpaceStatus(long totalBytes, long freeBytes, long reserveBytes, Level level) {
  /** In the order of decreasing free space. */
  public enum Level {
    NORMAL,
    LOW,
    FULL
  }

  /** The setting's value that derives the reserve from the size of the file system. */
  public static final long AUTOMATIC_RESERVE = -1;

  static final SpaceStatus UNKNOWN = new SpaceStatus(0, 0, 0, Level.NORMAL);

  private static final long MAX_AUTOMATIC_RESERVE_BYTES = 4L << 30;
  private static final int AUTOMATIC_RESERVE_PERCENT = 10;
  private static final int LOW_PERCENT = 15;

  /** A level is left only this fraction of the reserve above its threshold. */
  static final int HYSTERESIS_DIVISOR = 16;

  public static long computeReserveBytes(long configuredBytes, long totalBytes) {
    return configuredBytes == AUTOMATIC_RESERVE
        ? Math.min(MAX_AUTOMATIC_RESERVE_BYTES, totalBytes / 100 * AUTOMATIC_RESERVE_PERCENT)
        : Math.min(configuredBytes, totalBytes);
  }

  /** Returns the status with which a broker would start on such a file system. */
  public static SpaceStatus createInitial(
      long configuredReserveBytes, long totalBytes, long freeBytes) {
    return UNKNOWN.createNext(
        totalBytes, freeBytes, computeReserveBytes(configuredReserveBytes, totalBytes));
  }

  SpaceStatus withLevel(Level nextLevel) {
    return new SpaceStatus(totalBytes, freeBytes, reserveBytes, nextLevel);
  }

  /** Returns the status that follows this one after a measurement. */
  SpaceStatus createNext(long nextTotalBytes, long nextFreeBytes, long nextReserveBytes) {
    long lowBytes =
        Math.max(nextTotalBytes / 100 * LOW_PERCENT, nextReserveBytes + nextReserveBytes / 2);
    long marginBytes = nextReserveBytes / HYSTERESIS_DIVISOR;
    Level next;
    if (nextReserveBytes > 0
        && nextFreeBytes < nextReserveBytes + (level == Level.FULL ? marginBytes : 0)) {
      next = Level.FULL;
    } else if (nextFreeBytes < lowBytes + (level == Level.NORMAL ? 0 : marginBytes)) {
      next = Level.LOW;
    } else {
      next = Level.NORMAL;
    }
    return new SpaceStatus(nextTotalBytes, nextFreeBytes, nextReserveBytes, next);
  }
}
