package io.towline.raft.core.recovery;

/**
 * How much a voter knows about the promises, votes and acknowledgements, that its disk may lack.
 *
 * <p><b>Invariant: a voter makes no promise that contradicts one that it may have forgotten.</b>
 * The <i>epoch floor</i> bounds the epochs of those promises, and the <i>log floor</i> bounds the
 * records that committed on them. A voter therefore acknowledges only at or above the epoch floor,
 * and votes only above it, for a log that reaches the log floor.
 *
 * <pre>
 * Verifying   -> Current       the leader remembers no more than the disk, or none answers
 * Surveying   -> Unconfirmed   the epoch floor is known
 * Unconfirmed -> CatchingUp    the voters that reported it cannot all have lost data
 * CatchingUp  -> Current       the local log reaches the log floor
 * any         -> Surveying     evidence of a loss, or another voter set during a recovery
 * </pre>
 *
 * See journal/decisions/quorum/voter-recovery-states.md.
 */
sealed interface RecoveryState {
  /** The disk matches its witness. The voter makes no promise. */
  record Verifying(StartupCheck check) implements RecoveryState {}

  /** The epoch floor is unknown. The voter makes no promise. */
  record Surveying(EpochBoundQuery epochs, LeaderCatchUp catchUp) implements RecoveryState {}

  /**
   * A majority may have lost data, and would then confirm a deposed leader. The voter makes no
   * promise.
   */
  record Unconfirmed(EpochBoundQuery epochs, LogBoundQuery logs, LeaderCatchUp catchUp)
      implements RecoveryState {}

  /** The voter acknowledges. It votes once {@code logs} has the log floor. */
  record CatchingUp(EpochBoundQuery epochs, LogBoundQuery logs, LeaderCatchUp catchUp)
      implements RecoveryState {}

  /** The disk is at or above both floors, so the ordinary rules maintain the invariant. */
  record Current() implements RecoveryState {}
}
