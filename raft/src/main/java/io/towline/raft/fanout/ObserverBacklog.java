package io.towline.raft.fanout;

import io.towline.raft.MonotonicClock;
import io.towline.raft.core.model.QuorumView;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Measures how far the live observers are behind the commit point. Thread-safe. */
final class ObserverBacklog {
  /** An observer that has not fetched again this long after a reply must not slow the others. */
  private static final long LIVENESS_TIMEOUT_MS = 1000;

  private final Set<ObserverSession> sessions = ConcurrentHashMap.newKeySet();

  void add(ObserverSession session) {
    sessions.add(session);
  }

  void remove(ObserverSession session) {
    sessions.remove(session);
  }

  /** Returns the committed bytes that the median live observer has not acknowledged. */
  long getBacklogBytes(QuorumView view) {
    long oldestLiveMs = MonotonicClock.getMs() - LIVENESS_TIMEOUT_MS;
    var offsets = new long[sessions.size()];
    int count = 0;
    for (ObserverSession session : sessions) {
      long offset = session.fetchOffset;
      if (count < offsets.length && offset >= 0 && session.answeredMs > oldestLiveMs) {
        offsets[count++] = offset;
      }
    }
    Arrays.sort(offsets, 0, count);
    return count == 0
        ? 0
        : view.log().tail().getSizeBytes(offsets[count / 2], view.highWatermark());
  }
}
