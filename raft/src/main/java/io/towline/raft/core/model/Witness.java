package io.towline.raft.core.model;

import io.towline.raft.LogPosition;

/**
 * What a voter has promised, kept outside the volume of its metadata directory so that a rollback
 * of the directory is detected.
 *
 * @param votedId the node that received the vote in {@code epoch}, or -1
 * @param logEnd the end of the durable log
 */
public record Witness(int epoch, int votedId, LogPosition logEnd, Status status) {
  /** How far the metadata directory can be trusted. */
  public enum Status {
    /** The directory holds every promise unless it is behind this witness. */
    CURRENT,
    /** Nothing shows a loss, but the directory may be an old copy or, if empty, a replacement. */
    UNVERIFIED,
    /** The directory has lost data, or holds only what it has fetched since it was empty. */
    INCOMPLETE,
    /** Bytes after {@code logEnd} may not be durable. Without them, the status is UNVERIFIED. */
    WRITE_FAILED
  }

  /** The witness of a directory that has lost an unknown amount of data. */
  public static final Witness INCOMPLETE =
      new Witness(0, -1, LogPosition.ORIGIN, Status.INCOMPLETE);

  public Witness withStatus(Status updated) {
    return new Witness(epoch, votedId, logEnd, updated);
  }

  public Witness withLogEnd(LogPosition updated) {
    return new Witness(epoch, votedId, updated, status);
  }
}
