package io.towline.raft.core.io;

import io.towline.raft.LogPosition;
import io.towline.raft.core.model.ElectionState;
import io.towline.raft.core.model.Witness;
import org.jspecify.annotations.Nullable;

/** Compares a metadata directory with its witness. */
public final class WitnessCheck {
  private WitnessCheck() {}

  /** Returns why the directory may lack a vote or an acknowledged record, or null if it cannot. */
  public static @Nullable String findRecoveryReason(StoredState stored) {
    Witness witness = stored.witness();
    if (witness == null) {
      return "the directory has no valid witness";
    }
    return witness.status() == Witness.Status.CURRENT
        ? findLoss(stored)
        : "the witness has status " + witness.status();
  }

  /** Returns the status in which a recovery of the directory begins. */
  public static Witness.Status getRecoveryStatus(StoredState stored) {
    return findLoss(stored) == null ? Witness.Status.UNVERIFIED : Witness.Status.INCOMPLETE;
  }

  /** Returns the proof that the directory has lost a promise, or null if there is none. */
  private static @Nullable String findLoss(StoredState stored) {
    Witness witness = stored.witness();
    if (witness == null) {
      return null;
    }
    return witness.status() == Witness.Status.INCOMPLETE
        ? "the log is incomplete"
        : findRollback(witness, stored.election(), stored.log().end());
  }

  /** Returns how {@code election} or {@code logEnd} is behind {@code witness}, or null. */
  public static @Nullable String findRollback(
      Witness witness, ElectionState election, LogPosition logEnd) {
    // A known leader rules out a second vote as well as the stored vote would.
    boolean isVoteLost =
        witness.epoch() == election.epoch()
            && witness.votedId() >= 0
            && election.votedKey() == null
            && election.leaderId() == ElectionState.NO_LEADER;
    if (witness.epoch() > election.epoch() || isVoteLost) {
      return "%s is behind %s".formatted(election, witness);
    }
    if (witness.logEnd().compareTo(logEnd) > 0) {
      return "the log ends at %s, behind %s".formatted(logEnd, witness);
    }
    return null;
  }
}
