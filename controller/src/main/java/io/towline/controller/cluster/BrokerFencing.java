package io.towline.controller.cluster;

import io.towline.controller.operation.ChangeSet;
import io.towline.controller.partition.LeaderElections;
import io.towline.metadata.Broker;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecordBuilder;
import java.util.ArrayList;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences brokers: on request, when their leases end, and when their processes are known to be gone.
 */
public final class BrokerFencing {
  /** The period of {@link #fenceExpiredBrokers}. */
  public static final long CHECK_INTERVAL_MS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(BrokerFencing.class);

  /** A longer gap between two checks means that this process was paused or its thread blocked. */
  private static final long MAX_CHECK_GAP_MS = 3 * CHECK_INTERVAL_MS;

  private final BrokerSessions sessions;
  private final LeaderElections elections;
  private long lastCheckMs;

  public BrokerFencing(BrokerSessions sessions, LeaderElections elections) {
    this.sessions = sessions;
    this.elections = elections;
  }

  /** Begins a term as the active controller, whose leases start at {@code nowMs}. */
  public void restartChecks(long nowMs) {
    lastCheckMs = nowMs;
  }

  /** Fences every unfenced broker whose lease has ended. */
  public void fenceExpiredBrokers(ChangeSet changes) {
    long nowMs = changes.getMonotonicMs();
    if (nowMs - lastCheckMs > MAX_CHECK_GAP_MS) {
      // Heartbeats of that time may still be unread in the sockets.
      sessions.extendLeases(nowMs - lastCheckMs, nowMs);
    }
    lastCheckMs = nowMs;
    var expired = new ArrayList<Broker>();
    for (Broker broker : changes.getImage().cluster().brokers()) {
      if (!broker.isFenced() && !sessions.hasLease(broker, nowMs)) {
        expired.add(broker);
      }
    }
    // Leadership must not pass through a broker that is fenced a few records later.
    int[] expiredIds = expired.stream().mapToInt(Broker::id).toArray();
    for (Broker broker : expired) {
      fenceBroker(
          changes,
          broker,
          expiredIds,
          "no heartbeat for %d ms".formatted(sessions.getSessionTimeoutMs()));
    }
  }

  /** Fences a broker whose process has ended, and lets its successor register at once. */
  public void fenceStoppedBroker(ChangeSet changes, int brokerId, long brokerEpoch) {
    Broker broker = changes.getImage().getBroker(brokerId);
    if (broker != null && broker.epoch() == brokerEpoch) {
      fenceBroker(
          changes, broker, "its heartbeat connection closed and its listener refuses connections");
      sessions.getSession(broker).releaseLease();
    }
  }

  void fenceBroker(ChangeSet changes, Broker broker, String reason) {
    if (!broker.isFenced()) {
      fenceBroker(changes, broker, new int[] {broker.id()}, reason);
    }
  }

  /** The fence comes last, so that a successor repeats the work if only a prefix commits. */
  private void fenceBroker(ChangeSet changes, Broker broker, int[] departingIds, String reason) {
    int previousCount = changes.getRecordCount();
    elections.removeFromIsrs(changes, broker.id(), departingIds);
    LOG.info(
        "Fencing broker {} (epoch {}) and changing {} partitions: {}",
        broker.id(),
        broker.epoch(),
        changes.getRecordCount() - previousCount,
        reason);
    changes.append(beginChange(broker).setFenced(BrokerRegistrationChangeRecord.FENCE).build());
  }

  static BrokerRegistrationChangeRecordBuilder beginChange(Broker broker) {
    return new BrokerRegistrationChangeRecordBuilder()
        .setBrokerId(broker.id())
        .setBrokerEpoch(broker.epoch());
  }
}
