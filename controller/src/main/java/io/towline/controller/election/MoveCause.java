package io.towline.controller.election;

/** Why a partition is to get another leader although its leader is electable. */
public enum MoveCause {
  /** The leader is a suspect whose lease has ended. */
  EXPIRED_LEASE,

  /** An operator's election or reassignment, a drain or a repair. */
  REQUIRED,

  /** A return, the periodic preferred election, a full disk or balancing. */
  OPTIONAL
}
