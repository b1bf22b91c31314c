package io.towline.controller.balance.load;

import io.towline.storage.space.SpaceStatus;
import io.towline.storage.space.SpaceUse;

/**
 * A file system with one or more of a broker's log directories.
 *
 * @param logBytes the size of the logs in those directories
 * @param minLogBytes the size of the smallest one that is not empty, or {@link Long#MAX_VALUE}
 * @param acceptsReplicas whether one of the directories is not cordoned
 */
record VolumeUsage(
    long totalBytes, long usableBytes, long logBytes, long minLogBytes, boolean acceptsReplicas) {
  /** A tenth of this is the free space below which a broker refuses producers by default. */
  private static final long MIN_CAPACITY_BYTES = 40L << 30;

  /** Writes between two measurements change the free space by less than this fraction. */
  private static final int TOLERANCE_DIVISOR = 1_000;

  /**
   * Returns the bytes that fit below {@code percent} of the capacity; negative above it. The
   * capacity is the logs and the free space, so that other data does not stop every move.
   */
  long getHeadroomBytes(int percent) {
    long capacityBytes = Math.min(totalBytes, Math.max(MIN_CAPACITY_BYTES, logBytes + usableBytes));
    return usableBytes - capacityBytes / 100 * (100 - percent);
  }

  /** As {@link #getHeadroomBytes}, but also leaves what a default reserve denies to {@code use}. */
  long getCopyableBytes(int percent, SpaceUse use) {
    long reserveBytes = SpaceStatus.computeReserveBytes(SpaceStatus.AUTOMATIC_RESERVE, totalBytes);
    return Math.min(getHeadroomBytes(percent), usableBytes - use.getMinFreeBytes(reserveBytes));
  }

  /** Returns whether both have the same size and free space, and their logs fit the used space. */
  boolean mayEqual(VolumeUsage other) {
    long toleranceBytes = totalBytes / TOLERANCE_DIVISOR;
    return totalBytes == other.totalBytes
        && Math.abs(usableBytes - other.usableBytes) <= toleranceBytes
        && logBytes + other.logBytes <= totalBytes - usableBytes + toleranceBytes;
  }

  VolumeUsage merge(VolumeUsage other) {
    return new VolumeUsage(
        totalBytes,
        Math.min(usableBytes, other.usableBytes),
        logBytes + other.logBytes,
        Math.min(minLogBytes, other.minLogBytes),
        acceptsReplicas || other.acceptsReplicas);
  }
}
