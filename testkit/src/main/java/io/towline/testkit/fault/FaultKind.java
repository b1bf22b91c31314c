package io.towline.testkit.fault;

/** What {@link FaultInjector} does to one node, or to all nodes of a role. */
public enum FaultKind {
  KILL,
  TERMINATE,
  KILL_ALL,
  PAUSE,
  /** Holds all bytes between the node and the others. */
  PARTITION,
  /** Holds the bytes that the node sends. */
  PARTITION_OUTBOUND,
  /** Holds the bytes that the node receives. */
  PARTITION_INBOUND,
  /** Holds all bytes between the node and a random half of the others. */
  PARTITION_PARTIAL,
  /** Cuts the leader of the quorum or of the busiest partition off until it is long deposed. */
  ISOLATE_LEADER,
  /** Holds what the quorum's leader sends to the brokers, and then kills it. */
  LOSE_RESPONSES,
  SLOW_LINK,
  DISK_STALL,
  /** Delays each sync. */
  SLOW_DISK,
  /** Pauses the node, cuts it off or stalls its disk several times, with short recoveries. */
  FLAP,
  /** Restarts the node on a newly formatted directory, with or without its witness. */
  WIPE_DISK,
  /** Restarts the node on an earlier copy of its whole volume. */
  RESTORE_DISK,
  /** The same after a reboot, so that nothing on the host shows the rollback. */
  REBOOT_AND_RESTORE_DISK,
  /** Kills all nodes and restores one's volume. It starts first, with voters that lag as far. */
  KILL_ALL_AND_RESTORE,
  /** The same after a reboot of all nodes. */
  REBOOT_ALL_AND_RESTORE,
  /** Kills all nodes and wipes one of them, which then starts while no node leads. */
  KILL_ALL_AND_WIPE,
  /** Kills all controllers and deletes their witnesses, so that every Towline voter recovers. */
  DELETE_WITNESSES,
  /** See {@link ReplicationFaults#lowerMinIsr}. */
  LOWER_MIN_ISR,
  /** See {@link ReplicationFaults#raiseMinIsr}. */
  RAISE_MIN_ISR,
  /** See {@link ReplicationFaults#delayIsrExpansion}. */
  DELAY_ISR_EXPANSION,
  /** See {@link ReplicationFaults#cancelReassignment}. */
  CANCEL_REASSIGNMENT,
  /** See {@link ReplicationFaults#replaceProcess}. */
  REPLACE_PROCESS,
  /** See {@link DirectoryChanges#moveReplicas}. */
  MOVE_REPLICAS,
  /** See {@link DirectoryChanges#removeDirectory}. */
  REMOVE_DIRECTORY;

  /**
   * Returns whether the fault is a sequence of steps on brokers. Stock loses records in several of
   * them, so a cluster with a stock node gets none.
   */
  public boolean isBrokerSequence() {
    return switch (this) {
      case LOWER_MIN_ISR,
          RAISE_MIN_ISR,
          DELAY_ISR_EXPANSION,
          CANCEL_REASSIGNMENT,
          REPLACE_PROCESS,
          MOVE_REPLICAS,
          REMOVE_DIRECTORY ->
          true;
      default -> false;
    };
  }

  /** Returns whether the fault can stop any node of the role. */
  boolean hitsAllNodes() {
    return this == KILL_ALL || this == DELETE_WITNESSES || isBrokerSequence();
  }

  /** Returns whether the fault also hits brokers, and not only controllers. */
  boolean appliesToBrokers() {
    return this != LOSE_RESPONSES && this != DELETE_WITNESSES;
  }

  /** Stock promises nothing about a voter that has lost data. */
  boolean losesData() {
    return switch (this) {
      case WIPE_DISK,
          KILL_ALL_AND_WIPE,
          RESTORE_DISK,
          REBOOT_AND_RESTORE_DISK,
          KILL_ALL_AND_RESTORE,
          REBOOT_ALL_AND_RESTORE ->
          true;
      default -> false;
    };
  }
}
