package io.towline.controller.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.partition.BrokerSweeps;
import io.towline.controller.partition.LeaderElections;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecordBuilder;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences brokers: on request, when their leases end, and when their processes are known to be gone.
 * The fence follows the partition changes, so that a successor repeats them if only a prefix
 * commits.
 */
public final class BrokerFencing {
  /** The period of {@link #checkLeases}. */
  public static final long CHECK_INTERVAL_MS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(BrokerFencing.class);

  /** A longer gap between two checks means that this process was paused or its thread blocked. */
  private static final long MAX_CHECK_GAP_MS = 3 * CHECK_INTERVAL_MS;

  /**
   * Gaps between which heartbeats are read extend no session, provided that it spans this many of
   * them. After a single gap, a live broker's heartbeat may be the one that is still unread.
   */
  private static final int MIN_READS_PER_SESSION = 3;

  private record Failure(long brokerEpoch, String reason) {}

  private final BrokerSessions sessions;
  private final LeaderElections elections;
  private final BrokerSweeps sweeps;

  /**
   * The brokers that are yet to be fenced, by id. A late heartbeat does not remove one, because
   * elections have already passed it over; the heartbeat after the fence unfences it.
   */
  private final Int2ObjectMap<Failure> failures = new Int2ObjectOpenHashMap<>();

  private final String expiryReason;
  private long lastCheckMs;

  /** Whether any broker's heartbeat has been handled since the last check. */
  private boolean hasReadHeartbeat;

  public BrokerFencing(
      BrokerSessions sessions, LeaderElections elections, ControllerEngine engine) {
    this.sessions = sessions;
    this.elections = elections;
    expiryReason = "no heartbeat for %d ms".formatted(sessions.getSessionTimeoutMs());
    sweeps = new BrokerSweeps(engine, "fence failed brokers", new FailureVisitor());
  }

  public BrokerSweeps getSweeps() {
    return sweeps;
  }

  /** Begins a term as the active controller, whose leases start at {@code nowMs}. */
  public void activate(long nowMs) {
    lastCheckMs = nowMs;
    failures.clear();
    sweeps.clear();
  }

  void recordHeartbeat() {
    hasReadHeartbeat = true;
  }

  /** Starts to fence every unfenced broker whose lease has ended. */
  public void checkLeases(ChangeSet changes) {
    long nowMs = changes.getMonotonicMs();
    long gapMs = nowMs - lastCheckMs;
    if (gapMs > MAX_CHECK_GAP_MS
        && (!hasReadHeartbeat || gapMs > sessions.getSessionTimeoutMs() / MIN_READS_PER_SESSION)) {
      // Heartbeats of that time may still be unread in the sockets.
      sessions.extendLeases(gapMs, nowMs);
    }
    lastCheckMs = nowMs;
    hasReadHeartbeat = false;
    for (Broker broker : changes.getImage().cluster().brokers()) {
      if (!broker.isFenced() && !sessions.hasLease(broker, nowMs)) {
        addFailure(broker, expiryReason);
      }
    }
    sweeps.submitTasks();
  }

  /** Starts to fence a broker whose process has ended, and lets its successor register at once. */
  public void handleBrokerExit(MetadataView image, int brokerId, long brokerEpoch) {
    Broker broker = image.getBroker(brokerId);
    if (broker != null && broker.epoch() == brokerEpoch) {
      sessions.getSession(broker).releaseLease();
      if (!broker.isFenced()) {
        addFailure(broker, "it has no heartbeat connection and its listener refuses connections");
        sweeps.submitTasks();
      }
    }
  }

  /** Returns whether {@code broker} is losing its partitions, and is yet to be fenced. */
  boolean isFailed(Broker broker) {
    Failure failure = failures.get(broker.id());
    return failure != null && failure.brokerEpoch() == broker.epoch() && !broker.isFenced();
  }

  void fenceBroker(ChangeSet changes, Broker broker, String reason) {
    int previousCount = changes.getRecordCount();
    elections.removeFromIsrs(changes, broker.id());
    appendFence(changes, broker, previousCount, reason);
  }

  /**
   * Fences {@code broker}, whose partition changes follow the first {@code previousCount} records.
   */
  void appendFence(ChangeSet changes, Broker broker, int previousCount, String reason) {
    LOG.info(
        "Fencing broker {} (epoch {}) and changing {} partitions: {}",
        broker.id(),
        broker.epoch(),
        changes.getRecordCount() - previousCount,
        reason);
    changes.append(beginChange(broker).setFenced(BrokerRegistrationChangeRecord.FENCE).build());
    if (sessions.hasStopped(broker.id())) {
      BrokerExits.appendExit(changes, broker);
    }
    failures.remove(broker.id());
  }

  static BrokerRegistrationChangeRecordBuilder beginChange(Broker broker) {
    return new BrokerRegistrationChangeRecordBuilder()
        .setBrokerId(broker.id())
        .setBrokerEpoch(broker.epoch());
  }

  private void addFailure(Broker broker, String reason) {
    if (!isFailed(broker)) {
      failures.put(broker.id(), new Failure(broker.epoch(), reason));
      sweeps.addFailedBroker(broker.id());
    }
  }

  private final class FailureVisitor implements BrokerSweeps.Visitor {
    @Override
    public boolean isFailed(MetadataView image, int brokerId) {
      Broker broker = failures.containsKey(brokerId) ? image.getBroker(brokerId) : null;
      return broker != null && BrokerFencing.this.isFailed(broker);
    }

    @Override
    public void visitPartition(ChangeSet changes, PartitionEntry entry) {
      MetadataView image = changes.getImage();
      elections.removeFailedBrokers(
          changes,
          entry,
          brokerId -> isFailed(image, brokerId),
          brokerId ->
              sessions.isUnresponsive(brokerId, changes.getMonotonicMs())
                  && isUnfenced(image, brokerId));
    }

    @Override
    public void handleBroker(ChangeSet changes, int brokerId) {
      try {
        MetadataView image = changes.getImage();
        if (isFailed(image, brokerId)) {
          int previousCount = changes.getRecordCount();
          image.getPartitionsOfBroker(brokerId).forEach(entry -> visitPartition(changes, entry));
          appendFence(
              changes,
              requireNonNull(image.getBroker(brokerId)),
              previousCount,
              failures.get(brokerId).reason());
        }
      } finally {
        // After an error, the next check of the leases adds the broker again.
        failures.remove(brokerId);
      }
    }

    @Override
    public void finishBroker(ChangeSet changes, int brokerId) {
      handleBroker(changes, brokerId);
    }
  }

  private static boolean isUnfenced(MetadataView image, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return broker != null && !broker.isFenced();
  }
}
