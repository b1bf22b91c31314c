package io.towline.raft.core.model;

import org.jspecify.annotations.Nullable;

/**
 * The content of the {@code quorum-state} file.
 *
 * @param leaderId the leader of {@code epoch}, or {@link #NO_LEADER}
 */
public record ElectionState(int epoch, int leaderId, @Nullable ReplicaKey votedKey) {
  public static final int NO_LEADER = -1;
  public static final ElectionState INITIAL = new ElectionState(0, NO_LEADER, null);

  /** Returns the node id of {@code votedKey}, or -1. */
  public int getVotedId() {
    return votedKey == null ? -1 : votedKey.nodeId();
  }
}
