package io.towline.metadata;

import org.jspecify.annotations.Nullable;

/** A condition for which the image keeps an index of the matching partitions. */
public enum PartitionCondition {
  LEADERLESS,
  /** The first replica is not the leader. Includes leaderless partitions. */
  NOT_ON_PREFERRED_LEADER,
  REASSIGNING,
  HAS_ELR;

  /** Returns the bit {@code 1 << getCode()} of each condition that {@code partition} matches. */
  static int getMatchingBits(@Nullable Partition partition) {
    if (partition == null) {
      return 0;
    }
    return computeBits(
        partition.hasLeader(),
        partition.hasPreferredLeader(),
        partition.isReassigning(),
        partition.hasElr());
  }

  static int computeBits(
      boolean hasLeader, boolean hasPreferredLeader, boolean isReassigning, boolean hasElr) {
    return (hasLeader ? 0 : 1 << LEADERLESS.getCode())
        | (hasPreferredLeader ? 0 : 1 << NOT_ON_PREFERRED_LEADER.getCode())
        | (isReassigning ? 1 << REASSIGNING.getCode() : 0)
        | (hasElr ? 1 << HAS_ELR.getCode() : 0);
  }

  public boolean matches(Partition partition) {
    return (getMatchingBits(partition) & 1 << getCode()) != 0;
  }

  @SuppressWarnings("EnumOrdinal") // The code never leaves this process.
  int getCode() {
    return ordinal();
  }
}
