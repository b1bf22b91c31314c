package io.towline.raft.core.model;

import io.towline.raft.LogPosition;

/**
 * What a voter has promised, kept outside its metadata directory so that a rollback of the
 * directory is detected.
 *
 * @param votedId the node that received the vote in {@code epoch}, or -1
 * @param logEnd the end of the durable log
 */
public record Witness(int epoch, int votedId, LogPosition logEnd, Status status) {
  /** How far the metadata directory can be trusted. */
  public enum Status {
    /** The directory holds every promise unless it is behind this witness. */
    CURRENT,
    /** The node may have forgotten a vote or an acknowledgement. */
    RECOVERING,
    /** A write failed: bytes after {@code logEnd} may be readable but not durable. */
    WRITE_FAILED,
    /** The node is recovering, and is known to have lost something that was durable. */
    DAMAGED,
    /** The node is recovering from an empty log: it is new, or it has lost everything. */
    EMPTY;

    /** Returns whether the log is no evidence of what the node has acknowledged. */
    public boolean isLogIncomplete() {
      return this == DAMAGED || this == EMPTY;
    }
  }
}
