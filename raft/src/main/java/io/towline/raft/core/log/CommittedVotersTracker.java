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
 * Maintains the {@link CommittedVoters} of a log. It stores their start, because a snapshot has the
 * voters but not the offset since which they apply.
 */
public final class CommittedVotersTracker {
  private final RaftConfig config;
  private final ReplicaLog log;
  private final DiskQueue disk;
  private CommittedVoters range;

  /** The committed offset up to which the log is known to agree with {@link #range}, or -1. */
  private long checkedOffset = -1;

  private boolean isCurrent;

  public CommittedVotersTracker(
      RaftConfig config, ReplicaLog log, DiskQueue disk, CommittedVoters stored) {
    this.config = config;
    this.log = log;
    this.disk = disk;
    range = stored;
  }

  /** Returns the range as of the last {@link #poll}, or null before the first. */
  public @Nullable CommittedVoters findRange() {
    return isCurrent ? range : null;
  }

  public void poll() {
    isCurrent = true;
    LogView view = log.getView();
    // After a restart, a broker's committed offset can be below the stored start.
    if (view.endOffset() < range.start().endOffset()) {
      range = CommittedVoters.STATIC;
      checkedOffset = -1;
    }
    long committedOffset = log.getKnownCommittedOffset();
    if (committedOffset == 0 || committedOffset < range.start().endOffset()) {
      return;
    }
    VoterHistory history = log.getVoterHistory().truncateTo(committedOffset);
    LogPosition committed = view.getPositionAt(committedOffset);
    if (history.offset() >= checkedOffset && !continuesRange(history)) {
      range = CommittedVoters.createAt(CommittedVoters.hashKeys(history), committed);
      disk.submit(new DiskTask.WriteCommittedVoters(range));
    }
    checkedOffset = committedOffset;
    // A sole voter is a majority, so its whole log is committed.
    boolean isSoleVoter =
        log.isVoterSetCommitted()
            && history.voterSet().size() == 1
            && history.voterSet().contains(config.localKey());
    range = range.withEnd(isSoleVoter ? view.end() : committed);
  }

  private boolean continuesRange(VoterHistory history) {
    if (range.keysHash() == 0 || history.kraftVersion() == 0) {
      return range.keysHash() == CommittedVoters.hashKeys(history);
    }
    // A downloaded snapshot can hide any number of changes.
    if (checkedOffset >= 0 && log.getView().startOffset() > checkedOffset) {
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
