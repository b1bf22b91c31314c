package io.towline.raft.core.model;

import org.jspecify.annotations.Nullable;

/**
 * The voter sets of a log, newest first. A set applies as soon as its record is appended.
 *
 * @param offset the offset of the record; {@link #BOOTSTRAP_OFFSET} for the static configuration
 *     and the bootstrap snapshot; the last offset that it covers for any other snapshot
 */
public record VoterHistory(
    long offset, short kraftVersion, VoterSet voterSet, @Nullable VoterHistory previous) {
  public static final long BOOTSTRAP_OFFSET = -1;

  public static VoterHistory createStatic(VoterSet voterSet) {
    return new VoterHistory(BOOTSTRAP_OFFSET, (short) 0, voterSet, null);
  }

  /** Returns the history of the records below {@code endOffset}. */
  public VoterHistory truncateTo(long endOffset) {
    VoterHistory history = this;
    while (history.offset >= endOffset && history.previous != null) {
      history = history.previous;
    }
    return history;
  }

  /** Returns the node that the latest record has added to an even number of voters, or -1. */
  public int findUnconfirmedVoterId() {
    if (previous == null
        || previous.kraftVersion == 0
        || voterSet.size() < 3
        || voterSet.size() % 2 == 0
        || voterSet.size() != previous.voterSet.size() + 1) {
      return -1;
    }
    VoterSet earlier = previous.voterSet;
    return voterSet.listIds().stream()
        .filter(id -> earlier.find(id) == null)
        .findFirst()
        .orElse(-1);
  }
}
