package io.towline.raft.fanout;

import io.towline.network.Connection;
import java.util.concurrent.atomic.AtomicInteger;

/** What the fan-out remembers about one observer's connection, which has one request at a time. */
final class ObserverSession {
  static final long NEVER = Long.MAX_VALUE;

  final Connection connection;

  /** Selects the observer's fan-out thread and its catch-up thread. */
  final int loopIndex;

  /** A new request shows that the previous reply has arrived. */
  final AtomicInteger requestCount = new AtomicInteger();

  final ReplySizer replySizer = new ReplySizer();

  /** Before Fetch v18 a request does not say which high watermark its sender has. */
  volatile long lastSentHighWatermark = -1;

  /** The offset of the last valid Fetch; -1 while the observer is not reading the log. */
  volatile long fetchOffset = -1;

  /** Whether the observer has come close to the high watermark and has stayed in the tail since. */
  volatile boolean isLive;

  /** Whether the observer has downloaded a snapshot and has not been live since. */
  volatile boolean isRestoring;

  /** Whether any Fetch was for committed records, so that a follower serves its snapshot. */
  volatile boolean acceptsFollower;

  /** When the last Fetch was answered; {@link #NEVER} while it is pending. */
  volatile long answeredMs = NEVER;

  /** Whether a reply waits for another thread to write it, so that TCP knows nothing of it yet. */
  volatile boolean isReplyQueued;

  /** Whether a reply holds a shared buffer or file because its socket has not taken it. */
  volatile boolean isWritePending;

  /** The lowest sample, which is the one with the least queueing in it. */
  volatile long minRoundTripMicros = Long.MAX_VALUE;

  /** The index of its last reply from the tail among its fan-out thread's, which alone uses it. */
  long lastReplyIndex = -1;

  ObserverSession(Connection connection, int loopIndex) {
    this.connection = connection;
    this.loopIndex = loopIndex;
  }
}
