package io.towline.raft.core.model;

/** How far a voter may act on what its disk holds. */
public enum RecoveryPhase {
  /** The disk matches its witness; the node asks whether the leader remembers more. */
  VERIFYING,
  /**
   * A vote or an election may have been forgotten: the node neither votes nor acknowledges records.
   */
  SURVEYING,
  /** The epoch floor is known: the node acknowledges records, but its log may lack older ones. */
  CATCHING_UP,
  /** The disk holds every promise. */
  CURRENT;

  public boolean isRecovering() {
    return this == SURVEYING || this == CATCHING_UP;
  }

  /** Returns whether the node may send a Fetch under its own id, which is an acknowledgement. */
  public boolean canAcknowledge() {
    return this == CATCHING_UP || this == CURRENT;
  }
}
