package io.towline.controller.engine;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Converts between the offsets and the times of recent commits. */
final class CommitHistory {
  static final long RETENTION_MS = 5_000;

  private final NavigableMap<Long, Long> commitTimesByEndOffset = new TreeMap<>();
  private final NavigableMap<Long, Long> startOffsetsByCommitTime = new TreeMap<>();
  private long committedOffset;

  CommitHistory(long committedOffset) {
    this.committedOffset = committedOffset;
  }

  void recordCommit(long nowMs, long endOffset) {
    if (startOffsetsByCommitTime.putIfAbsent(nowMs, committedOffset) != null) {
      commitTimesByEndOffset.pollLastEntry();
    }
    commitTimesByEndOffset.put(endOffset, nowMs);
    committedOffset = endOffset;
    while (startOffsetsByCommitTime.firstKey() < nowMs - RETENTION_MS) {
      startOffsetsByCommitTime.pollFirstEntry();
      commitTimesByEndOffset.pollFirstEntry();
    }
  }

  long getCommittedOffset() {
    return committedOffset;
  }

  /** Returns the committed offset at {@code timeMs}. */
  long findOffset(long timeMs) {
    Map.Entry<Long, Long> nextCommit = startOffsetsByCommitTime.higherEntry(timeMs);
    return nextCommit == null ? committedOffset : nextCommit.getValue();
  }

  /** Returns how long ago {@code offset} committed, or 0 if it is uncommitted or not retained. */
  long findAgeMs(long nowMs, long offset) {
    Map.Entry<Long, Long> commit = commitTimesByEndOffset.higherEntry(offset);
    return commit == null || offset < startOffsetsByCommitTime.firstEntry().getValue()
        ? 0
        : nowMs - commit.getValue();
  }
}
