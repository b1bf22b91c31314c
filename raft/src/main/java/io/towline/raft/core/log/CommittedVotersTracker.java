package io.towline.raft.core.log;

import io.towline.raft.LogPosition;
import io.towline.raft.core.io.DiskTask;
import io.towline.raft.core.model.CommittedVoters;
import io.towline.raft.core.model.LogView;
import io.towline.raft.core.model.RaftConfig;
import io.towline.raft.core.model.VoterHistory;
import io.towline.raft.core.runtime.DiskQueue;
import org.jspecify.annotations.Nullable;

/**
 * Maintains the {@link CommittedVoters} of a log. A snapshot has the voters but not the offset
 * since which they apply, so the range is stored again after each one. A snapshot beyond the range,
 * which was downloaded or written by another release, can hide any change and begins a new range.
 */
public final class CommittedVotersTracker {
  private final RaftConfig config;
  private final RaftLog log;
  private final DiskQueue disk;
  private CommittedVoters range;
  private long storedEndOffset;

  /** The offset up to which the voters are known to be those of {@link #range}. */
  private long verifiedOffset;

  /** The committed offset at the last comparison with the voter history, or -1. */
  private long checkedOffset = -1;

  private boolean isCurrent;

  public CommittedVotersTracker(
      RaftConfig config, RaftLog log, DiskQueue disk, CommittedVoters stored) {
    this.config = config;
    this.log = log;
    this.disk = disk;
    range = stored;
    storedEndOffset = stored.end().endOffset();
    verifiedOffset = storedEndOffset;
  }

  /** Returns the range as of the last {@link #poll}, or null before the first. */
  public @Nullable CommittedVoters findRange() {
    return isCurrent ? range : null;
  }

  public void poll() {
    isCurrent = true;
    LogView view = log.getView();
    // After a restart, the committed offset can be below the range, and its records can be cut.
    if (view.endOffset() < verifiedOffset) {
      range = CommittedVoters.STATIC;
      verifiedOffset = 0;
      checkedOffset = -1;
    }
    long committedOffset = log.getKnownCommittedOffset();
    if (committedOffset == 0 || committedOffset < range.start().endOffset()) {
      return;
    }
    VoterHistory history = log.getVoterHistory().truncateTo(committedOffset);
    LogPosition committed = view.getPositionAt(committedOffset);
    if (history.offset() >= checkedOffset && !continuesRange(history)) {
      storeRange(CommittedVoters.createAt(CommittedVoters.hashKeys(history), committed));
    } else if (range.keysHash() != 0 && log.getSnapshotEndOffset() > storedEndOffset) {
      storeRange(range.withEnd(committed));
    }
    checkedOffset = committedOffset;
    verifiedOffset = Math.max(verifiedOffset, committedOffset);
    // A sole voter is a majority, so its whole log is committed.
    boolean isSoleVoter =
        log.isVoterSetCommitted()
            && history.voterSet().size() == 1
            && history.voterSet().contains(config.localKey());
    range = range.withEnd(isSoleVoter ? view.end() : committed);
  }

  private void storeRange(CommittedVoters next) {
    range = next;
    storedEndOffset = next.end().endOffset();
    disk.submit(new DiskTask.WriteCommittedVoters(next));
  }

  private boolean continuesRange(VoterHistory history) {
    if (range.keysHash() == 0 || history.kraftVersion() == 0) {
      return range.keysHash() == CommittedVoters.hashKeys(history);
    }
    if (log.getSnapshotEndOffset() > verifiedOffset) {
      return false;
    }
    for (VoterHistory entry = history;
        entry != null && entry.kraftVersion() > 0;
        entry = entry.previous()) {
      if (CommittedVoters.hashKeys(entry) != range.keysHash()) {
        return false;
      }
      if (entry.offset() < range.start().endOffset()) {
        break;
      }
    }
    return true;
  }
}
