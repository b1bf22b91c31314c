package io.towline.controller.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.config.Config;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/** The leases and progress of the brokers, which exist only while this node is active. */
public final class BrokerSessions {
  private final long sessionTimeoutMs;
  private final Map<Integer, BrokerSession> sessions = new ConcurrentHashMap<>();

  public BrokerSessions(Config config) {
    sessionTimeoutMs = config.get(ClusterSettings.SESSION_TIMEOUT_MS);
  }

  /** Gives every unfenced broker a full lease, since its last heartbeat went to another node. */
  public void activate(MetadataView image, long nowMs) {
    sessions.clear();
    for (Broker broker : image.cluster().brokers()) {
      BrokerSession session = open(broker.id(), broker.epoch());
      // The offset that a shutdown waited for is lost; the end of the log is a safe upper bound.
      session.shutdownOffset = image.endOffset() - 1;
      session.hasExited = BrokerExits.hasExit(image, broker);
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

  /** Returns whether {@code brokerId} is unregistered, or is known to have exited or shut down. */
  public boolean hasStopped(int brokerId) {
    BrokerSession session = sessions.get(brokerId);
    return session == null || session.hasExited || session.isReleased;
  }

  public void recordExit(int brokerId, long brokerEpoch) {
    BrokerSession session = sessions.get(brokerId);
    if (session != null && session.brokerEpoch == brokerEpoch) {
      session.hasExited = true;
    }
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
