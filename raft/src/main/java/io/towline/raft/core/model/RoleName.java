package io.towline.raft.core.model;

/** The roles of a replica in an epoch. */
public enum RoleName {
  UNATTACHED,
  PROSPECTIVE,
  CANDIDATE,
  LEADER,
  FOLLOWER,
  RESIGNED
}
