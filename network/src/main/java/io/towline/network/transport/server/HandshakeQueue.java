package io.towline.network.transport.server;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.Set;

/**
 * Bounds the TLS handshakes in progress on one listener. The newest waiting one starts first, so a
 * backlog of stalled clients does not delay a later client or node. Thread-safe. See
 * journal/decisions/platform/tls-handshake-loops.md.
 */
final class HandshakeQueue {
  private final int maxActiveCount;

  @GuardedBy("this")
  private final Set<Runnable> active = new HashSet<>();

  @GuardedBy("this")
  private final SequencedSet<Runnable> waiting = new LinkedHashSet<>();

  HandshakeQueue(int maxActiveCount) {
    this.maxActiveCount = maxActiveCount;
  }

  /** Returns false if the handshake must wait. {@code start} then runs later, under a lock. */
  synchronized boolean acquire(Runnable start) {
    boolean hasPermit = active.size() < maxActiveCount;
    (hasPermit ? active : waiting).add(start);
    return hasPermit;
  }

  /** Removes the handshake of {@code start}, if it is active or waiting. */
  synchronized void release(Runnable start) {
    waiting.remove(start);
    if (active.remove(start) && !waiting.isEmpty()) {
      Runnable next = waiting.removeLast();
      active.add(next);
      next.run();
    }
  }

  synchronized boolean hasWaitingHandshakes() {
    return !waiting.isEmpty();
  }
}
