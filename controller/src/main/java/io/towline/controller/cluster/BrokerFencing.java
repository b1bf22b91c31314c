package io.towline.controller.cluster;

import static java.util.Objects.requireNonNull;

import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.partition.LeaderElections;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecord;
import io.towline.protocol.metadata.BrokerRegistrationChangeRecordBuilder;
import java.util.LinkedHashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences brokers: on request, when their leases end, and when their processes are known to be gone.
 * Failed brokers are fenced one per step, so that other requests pass while a whole zone fails.
 */
public final class BrokerFencing {
  /** The period of {@link #checkLeases}. */
  public static final long CHECK_INTERVAL_MS = 100;

  private static final Logger LOG = LoggerFactory.getLogger(BrokerFencing.class);

  /** A longer gap between two checks means that this process was paused or its thread blocked. */
  private static final long MAX_CHECK_GAP_MS = 3 * CHECK_INTERVAL_MS;

  private record Failure(long brokerEpoch, String reason) {}

  private final BrokerSessions sessions;
  private final LeaderElections elections;
  private final ControllerEngine engine;

  /**
   * The brokers that are yet to be fenced, by id. A late heartbeat does not remove one, because
   * elections have already passed it over; the heartbeat after the fence unfences it.
   */
  private final LinkedHashMap<Integer, Failure> failures = new LinkedHashMap<>();

  private long lastCheckMs;
  private boolean isTaskQueued;

  public BrokerFencing(
      BrokerSessions sessions, LeaderElections elections, ControllerEngine engine) {
    this.sessions = sessions;
    this.elections = elections;
    this.engine = engine;
  }

  /** Begins a term as the active controller, whose leases start at {@code nowMs}. */
  public void activate(long nowMs) {
    lastCheckMs = nowMs;
    failures.clear();
  }

  /** Starts to fence every unfenced broker whose lease has ended. */
  public void checkLeases(ChangeSet changes) {
    long nowMs = changes.getMonotonicMs();
    if (nowMs - lastCheckMs > MAX_CHECK_GAP_MS) {
      // Heartbeats of that time may still be unread in the sockets.
      sessions.extendLeases(nowMs - lastCheckMs, nowMs);
    }
    lastCheckMs = nowMs;
    for (Broker broker : changes.getImage().cluster().brokers()) {
      if (!broker.isFenced() && !sessions.hasLease(broker, nowMs)) {
        failures.putIfAbsent(
            broker.id(),
            new Failure(
                broker.epoch(),
                "no heartbeat for %d ms".formatted(sessions.getSessionTimeoutMs())));
      }
    }
    submitFencing();
  }

  /** Starts to fence a broker whose process has ended, and lets its successor register at once. */
  public void handleBrokerExit(MetadataView image, int brokerId, long brokerEpoch) {
    Broker broker = image.getBroker(brokerId);
    if (broker != null && broker.epoch() == brokerEpoch) {
      sessions.getSession(broker).releaseLease();
      failures.put(
          brokerId,
          new Failure(
              brokerEpoch, "it has no heartbeat connection and its listener refuses connections"));
      submitFencing();
    }
  }

  void fenceBroker(ChangeSet changes, Broker broker, String reason) {
    fenceBroker(changes, broker, new int[] {broker.id()}, reason);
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

  private void submitFencing() {
    if (!failures.isEmpty() && !isTaskQueued) {
      isTaskQueued = true;
      engine.submit(
          new Task("fence failed brokers", Priority.FAILOVER, this::fenceNextBroker),
          () -> isTaskQueued = false);
    }
  }

  private boolean fenceNextBroker(ChangeSet changes) {
    MetadataView image = changes.getImage();
    failures
        .entrySet()
        .removeIf(entry -> {
          Broker broker = image.getBroker(entry.getKey());
          return broker == null
              || broker.isFenced()
              || broker.epoch() != entry.getValue().brokerEpoch();
        });
    // Leadership must not pass through a broker that is fenced a few steps later.
    int[] departingIds = failures.keySet().stream().mapToInt(Integer::intValue).toArray();
    Map.Entry<Integer, Failure> next = failures.pollFirstEntry();
    if (next != null) {
      elections.moveSilentIsrsToElrs(
          changes,
          next.getKey(),
          departingIds,
          brokerId -> sessions.isSilent(brokerId, changes.getMonotonicMs()));
      if (changes.getRecordCount() > 0) {
        LOG.info(
            "Keeping the whole ISR of {} partitions of broker {} eligible: no member sends heartbeats",
            changes.getRecordCount(),
            next.getKey());
      }
      fenceBroker(
          changes,
          requireNonNull(image.getBroker(next.getKey())),
          departingIds,
          next.getValue().reason());
    }
    isTaskQueued = !failures.isEmpty();
    return isTaskQueued;
  }
}
