package io.towline.raft.core.model;

import io.towline.raft.LogPosition;

/**
 * A committed range of a log in which the voters' keys do not change. All logs of one history have
 * the same voters at each committed offset, so two ranges can prove that their logs have forked.
 *
 * @param keysHash identifies the node ids and directory ids of the voters; 0 in a static quorum
 * @param start at or after the end of the record that introduced these keys
 */
public record CommittedVoters(long keysHash, LogPosition start, LogPosition end) {
  public static final CommittedVoters STATIC = createAt(0, LogPosition.ORIGIN);

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  public static CommittedVoters createAt(long keysHash, LogPosition position) {
    return new CommittedVoters(keysHash, position, position);
  }

  /** Returns the {@link #keysHash} of {@code history}. It is stored and sent, so it is fixed. */
  public static long hashKeys(VoterHistory history) {
    // The bootstrap snapshot is not replicated, so nodes of one history can differ in it.
    // 0.2.0 could write the static voters, which have no directory ids, at kraft.version 1.
    if (history.kraftVersion() == 0
        || history.offset() == VoterHistory.BOOTSTRAP_OFFSET
        || history.voterSet().listKeys().stream().noneMatch(ReplicaKey::isComplete)) {
      return 0;
    }
    long hash = 0;
    for (ReplicaKey key : history.voterSet().listKeys()) {
      hash = (hash + key.nodeId()) * HASH_MULTIPLIER;
      hash = (hash + key.directoryId().high()) * HASH_MULTIPLIER;
      hash = (hash + key.directoryId().low()) * HASH_MULTIPLIER;
    }
    return (hash >>> 1) | 1;
  }

  public CommittedVoters withEnd(LogPosition nextEnd) {
    return new CommittedVoters(keysHash, start, nextEnd);
  }

  /** Returns whether {@code other} ends within this range, but with other voters. */
  public boolean contradicts(CommittedVoters other) {
    return other.keysHash != keysHash
        && other.end.endOffset() >= start.endOffset()
        && other.end.compareTo(end) <= 0;
  }
}
