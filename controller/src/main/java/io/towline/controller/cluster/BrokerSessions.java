package io.towline.controller.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The leases and progress of the brokers, which exist only while this node is active. */
public final class BrokerSessions {
  private final long sessionTimeoutMs;
  private final Map<Integer, BrokerSession> sessions = new ConcurrentHashMap<>();

  /** The offset that a fenced broker must have applied before it is unfenced. */
  private long minUnfencingOffset = -1;

  public BrokerSessions(Config config) {
    sessionTimeoutMs = config.get(ClusterSettings.SESSION_TIMEOUT_MS);
  }

  /** Gives every unfenced broker a full lease, since its last heartbeat went to another node. */
  public void activate(MetadataView image, long nowMs) {
    sessions.clear();
    // The predecessor's value is lost; the end of the log is a safe upper bound.
    minUnfencingOffset = image.endOffset() - 1;
    for (Broker broker : image.cluster().brokers()) {
      BrokerSession session = open(broker.id(), broker.epoch());
      // The offset that a shutdown waited for is lost; the end of the log is a safe upper bound.
      session.shutdownOffset = image.endOffset() - 1;
      session.hasStopped = BrokerExits.hasExit(image, broker);
      if (!broker.isFenced()) {
        session.renewLease(nowMs);
      }
    }
  }

  public void deactivate() {
    sessions.clear();
  }

  /** Renews a lease as its heartbeat arrives, however long that then waits. Thread-safe. */
  public void renewLease(int brokerId, long brokerEpoch, long nowMs) {
    BrokerSession session = sessions.get(brokerId);
    if (session != null && session.brokerEpoch == brokerEpoch) {
      session.renewLease(nowMs);
    }
  }

  /** Returns the time since each leased broker's last heartbeat, by broker id. Thread-safe. */
  public Map<Integer, Long> getHeartbeatAgesMs(long nowMs) {
    var agesMs = new TreeMap<Integer, Long>();
    sessions.forEach(
        (brokerId, session) -> agesMs.put(brokerId, Math.max(0, session.getHeartbeatAgeMs(nowMs))));
    agesMs.values().removeIf(ageMs -> ageMs == Long.MAX_VALUE);
    return agesMs;
  }

  /** Returns the highest offset that a registered broker has reported as applied, or -1. */
  public long getAppliedOffset(int brokerId) {
    return requireNonNull(sessions.get(brokerId)).highestAppliedOffset;
  }

  /**
   * Returns whether {@code brokerId} is unregistered, or provably acknowledges nothing more: it has
   * applied the resignations of its controlled shutdown, or {@link BrokerExitDetector} has proven
   * its exit.
   */
  public boolean hasStopped(int brokerId) {
    BrokerSession session = sessions.get(brokerId);
    return session == null || session.hasStopped;
  }

  public void recordExit(int brokerId, long brokerEpoch, boolean isProven) {
    BrokerSession session = sessions.get(brokerId);
    if (session != null && session.brokerEpoch == brokerEpoch) {
      session.hasExited = true;
      session.hasStopped |= isProven;
    }
  }

  /** Keeps each fenced broker fenced until it has applied {@code offset}. */
  public void raiseMinUnfencingOffset(long offset) {
    minUnfencingOffset = Math.max(minUnfencingOffset, offset);
  }

  long getMinUnfencingOffset() {
    return minUnfencingOffset;
  }

  /** Returns whether {@code broker} has a lease, and its last heartbeat asked to be unfenced. */
  public boolean isRequestingUnfencing(Broker broker, long nowMs) {
    BrokerHeartbeatRequest heartbeat = getSession(broker).directHeartbeat;
    return heartbeat != null
        && !heartbeat.wantFence()
        && !heartbeat.wantShutDown()
        && hasLease(broker, nowMs);
  }

  long getSessionTimeoutMs() {
    return sessionTimeoutMs;
  }

  /** Starts the session of a new registration, without a lease. */
  BrokerSession open(int brokerId, long brokerEpoch) {
    var session = new BrokerSession(brokerEpoch);
    sessions.put(brokerId, session);
    return session;
  }

  void close(int brokerId) {
    sessions.remove(brokerId);
  }

  BrokerSession getSession(Broker broker) {
    return requireNonNull(sessions.get(broker.id()));
  }

  public boolean hasLease(Broker broker, long nowMs) {
    return getSession(broker).getHeartbeatAgeMs(nowMs) <= sessionTimeoutMs;
  }

  /**
   * Returns whether {@code brokerId} has sent this controller no heartbeat, or none for three
   * quarters of a lease. Brokers that fail together are then about to lose their leases too.
   */
  boolean isUnresponsive(int brokerId, long nowMs) {
    BrokerSession session = sessions.get(brokerId);
    return session == null
        || session.hasExited
        || session.appliedOffset < 0
        || session.getHeartbeatAgeMs(nowMs) > sessionTimeoutMs * 3 / 4;
  }

  void extendLeases(long durationMs, long nowMs) {
    sessions.values().forEach(session -> session.extendLease(durationMs, nowMs));
  }
}
