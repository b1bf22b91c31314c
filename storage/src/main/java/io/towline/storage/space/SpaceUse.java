package io.towline.storage.space;

/**
 * The kinds of writes, in the order in which a filling directory refuses them. Transaction markers,
 * checkpoints and the metadata log are never refused, since retention depends on them.
 */
public enum SpaceUse {
  /** Moves between the directories of a broker, which must not stop their target's producers. */
  MOVE(5),

  PRODUCE(4),

  /** Followers' appends and strays. Equal replicas therefore stay in sync when producers stop. */
  REPLICATION(2),

  /**
   * The coordinators' topics on any replica, and the segment that compaction or a repair writes.
   */
  INTERNAL(1);

  private final int reserveQuarterCount;

  SpaceUse(int reserveQuarterCount) {
    this.reserveQuarterCount = reserveQuarterCount;
  }

  /** Returns the free space that such writes must leave. */
  public long getMinFreeBytes(long reserveBytes) {
    return reserveBytes / 4 * reserveQuarterCount;
  }
}
