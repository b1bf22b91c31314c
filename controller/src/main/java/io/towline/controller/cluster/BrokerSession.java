package io.towline.controller.cluster;

import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * What the active controller keeps in memory about one broker registration. The lease is renewed on
 * any thread; the other fields belong to the controller thread.
 */
final class BrokerSession {
  private static final long NO_LEASE = Long.MIN_VALUE;

  final long brokerEpoch;

  /** The last offset that the broker has reported as applied. */
  long appliedOffset = -1;

  /** Unlike {@link #appliedOffset}, a delayed heartbeat does not lower it. */
  long highestAppliedOffset = -1;

  /** The offset that the other brokers must have applied before this one may shut down. */
  long shutdownOffset = -1;

  ControlledShutdowns.Phase shutdownPhase = ControlledShutdowns.Phase.NONE;

  /** The latest heartbeat that came without a relay. */
  @Nullable BrokerHeartbeatRequest directHeartbeat;

  /** Whether the broker's listeners refuse connections. A firewall can cause that too. */
  boolean hasExited;

  /** Whether it is proven that this process leads no partition, and never will again. */
  boolean hasStopped;

  private final AtomicLong lastContactMs = new AtomicLong(NO_LEASE);

  BrokerSession(long brokerEpoch) {
    this.brokerEpoch = brokerEpoch;
  }

  void renewLease(long nowMs) {
    lastContactMs.accumulateAndGet(nowMs, Math::max);
  }

  /** Extends the lease by {@code durationMs}, during which the controller itself did not run. */
  void extendLease(long durationMs, long nowMs) {
    lastContactMs.updateAndGet(contactMs ->
        contactMs == NO_LEASE
            ? NO_LEASE
            : Math.max(contactMs, Math.min(nowMs, contactMs + durationMs)));
  }

  void releaseLease() {
    lastContactMs.set(NO_LEASE);
  }

  /** Returns the time since the last renewal, or {@link Long#MAX_VALUE} if there is no lease. */
  long getHeartbeatAgeMs(long nowMs) {
    long contactMs = lastContactMs.get();
    return contactMs == NO_LEASE ? Long.MAX_VALUE : nowMs - contactMs;
  }
}
