package io.towline.metadata;

/** A condition for which the image keeps an index of the matching partitions. */
public enum PartitionCondition {
  LEADERLESS,
  /** The first replica is not the leader. Includes leaderless partitions. */
  NOT_ON_PREFERRED_LEADER,
  REASSIGNING,
  HAS_ELR;

  boolean matches(Partition partition) {
    return switch (this) {
      case LEADERLESS -> !partition.hasLeader();
      case NOT_ON_PREFERRED_LEADER -> !partition.hasPreferredLeader();
      case REASSIGNING -> partition.isReassigning();
      case HAS_ELR -> partition.hasElr();
    };
  }
}
