package io.towline.controller.partition;

import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;

/**
 * Decides how long a partition waits for the broker that is marked as having its {@code acks=1}
 * backlog. If that broker ended while no controller was active, a shutdown cannot be told from a
 * failure, after which the {@code acks=all} records must become available without it. The state
 * lasts for one term. See journal/decisions/controller/backlog-wait.md.
 */
final class BacklogWaits {
  /** Counts from a candidate's first heartbeat, since an earlier wait costs no availability. */
  private static final long WAIT_TIMEOUT_MS = 30_000;

  private final Int2LongMap firstHeartbeatTimesMs = new Int2LongOpenHashMap();
  private final IntSet timedOutIds = new IntOpenHashSet();
  private long termStartOffset;

  void activate(MetadataView image) {
    firstHeartbeatTimesMs.clear();
    timedOutIds.clear();
    termStartOffset = image.endOffset();
  }

  /** Returns whether the wait of {@code brokerId} ends with this heartbeat. */
  boolean recordHeartbeat(int brokerId, long nowMs) {
    firstHeartbeatTimesMs.putIfAbsent(brokerId, nowMs);
    return nowMs - firstHeartbeatTimesMs.get(brokerId) >= WAIT_TIMEOUT_MS
        && timedOutIds.add(brokerId);
  }

  boolean hasSentHeartbeat(int brokerId) {
    return firstHeartbeatTimesMs.containsKey(brokerId);
  }

  /**
   * A broker that has completed a controlled shutdown, or is starting, is awaited without limit.
   */
  boolean hasTimedOut(MetadataView image, int backlogBrokerId, int candidateId) {
    Broker broker = image.getBroker(backlogBrokerId);
    return timedOutIds.contains(candidateId)
        && broker != null
        && !broker.isInControlledShutdown()
        && broker.registrationOffset() < termStartOffset
        && !hasSentHeartbeat(backlogBrokerId);
  }
}
