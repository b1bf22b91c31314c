package io.towline.raft.core.model;

/** A position in the log about which a node knows something that the log does not show. */
public enum LogMark {
  /** The records up to it are committed. */
  COMMIT_POINT,

  /** The end of a voter's addition to an even number, which this node appended as the leader. */
  OWN_ADDITION,

  /** The end of a log that this node led as the only voter while the cluster had another leader. */
  FORK,

  /** A recent commit point of a quorum's only voter, so that a shorter log shows damage. */
  SOLE_VOTER_COMMIT,

  /** The end of the log for which an operator has run {@code towline quorum trust}. */
  TRUSTED_END
}
