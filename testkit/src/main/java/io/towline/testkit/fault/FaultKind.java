package io.towline.testkit.fault;

/** What {@link FaultInjector} does to one node, or to all nodes of a role. */
enum FaultKind {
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
  SLOW_LINK,
  DISK_STALL,
  /** Restarts the node on a newly formatted directory, with or without its witness. */
  WIPE_DISK,
  /** Restarts the node on an earlier copy of its directory, with or without the earlier witness. */
  RESTORE_DISK,
  /** Kills all nodes and wipes one of them, which then starts while no node leads. */
  KILL_ALL_AND_WIPE,
  /** Kills all controllers and deletes their witnesses, so that every Towline voter recovers. */
  DELETE_WITNESSES;

  /** Returns whether the fault is the same on every node of the role. */
  boolean hitsAllNodes() {
    return this == KILL_ALL || this == DELETE_WITNESSES;
  }

  /** Stock promises nothing about a voter that has lost data. */
  boolean losesData() {
    return this == WIPE_DISK || this == RESTORE_DISK || this == KILL_ALL_AND_WIPE;
  }
}
