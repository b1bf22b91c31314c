package io.towline.controller.suspicion;

import static java.util.Objects.requireNonNull;

import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.partition.ElectionRules;
import io.towline.controller.partition.SuspectPartitions;
import io.towline.controller.partition.Suspects;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.node.LeadershipLease;
import io.towline.node.PeerCapabilities;
import io.towline.node.Responsiveness;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Suspects a broker that is silent, because its heartbeats have stopped, or slow, because it
 * reports a slow disk or several leaders keep it out of their ISRs. It covers only brokers that
 * honor a {@link LeadershipLease}. The state is deterministic and lasts for one term. See
 * journal/decisions/controller/silent-and-slow-brokers.md.
 */
public final class FailureDetector implements Suspects {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
  private static final int CHECKS_PER_TIMEOUT = 20;

  /**
   * Bounds every controller's leases, so that a successor with another timeout can outwait them.
   */
  private static final int MAX_LEASE_MS = 600;

  /** How often a suspect's partitions are scanned, since new ones and elections can involve it. */
  private static final long SCAN_INTERVAL_MS = 250;

  /** Producers resend the batches in flight at an election, so leaderships return in steps. */
  private static final int RESTORATION_DIVISOR = 20;

  private static final int MIN_RESTORATIONS_PER_STEP = 4;

  /** One leader's removal may be due to that leader's own link. */
  private static final int MIN_REMOVAL_COUNT = 2;

  private static final int MAX_REMOVAL_COUNT = 5;
  private static final int BROKERS_PER_REMOVAL = 6;

  private final int timeoutMs;
  private final boolean isAutoRebalanceEnabled;
  private final ControllerEngine engine;
  private final SuspectPartitions partitions;
  private final Map<Integer, BrokerHealth> brokers = new HashMap<>();
  private final LongAdder suspicionCount = new LongAdder();
  private ControllerHealth controller = new ControllerHealth(0, 0);
  private ReplicaBursts bursts = new ReplicaBursts();
  private ClusterOverload overload = new ClusterOverload();
  private long nextScanMs;

  /** Whether a heartbeat of this term has reported any {@link SuspicionExemption}. */
  private boolean hasReportedExemption;

  private boolean isAnyBrokerExempt;
  private volatile Map<Integer, Suspicion> suspicions = Map.of();

  public FailureDetector(
      int timeoutMs, boolean isAutoRebalanceEnabled, ControllerEngine engine, ElectionRules rules) {
    this.isAutoRebalanceEnabled = isAutoRebalanceEnabled;
    this.engine = engine;
    this.timeoutMs = timeoutMs;
    partitions = new SuspectPartitions(rules, this);
    if (timeoutMs > 0) {
      engine.scheduleTask(
          () -> Task.ofSingleStep("check responsiveness", Priority.URGENT, this::checkBrokers),
          Math.ceilDiv(timeoutMs, CHECKS_PER_TIMEOUT));
    }
  }

  public SuspectPartitions getPartitions() {
    return partitions;
  }

  /** Returns the suspicions of unfenced brokers, by id. Thread-safe. */
  public Map<Integer, Suspicion> getSuspicions() {
    return suspicions;
  }

  /** Returns how many suspicions this process has started. Thread-safe. */
  public long getSuspicionCount() {
    return suspicionCount.sum();
  }

  /** Discards all state, at the start and the end of a term. */
  public void resetState(long nowMs) {
    brokers.clear();
    suspicions = Map.of();
    controller = new ControllerHealth(timeoutMs / 2, nowMs);
    bursts = new ReplicaBursts();
    overload = new ClusterOverload();
    nextScanMs = nowMs;
    hasReportedExemption = false;
    isAnyBrokerExempt = false;
  }

  /** Records a heartbeat of {@code broker}, and returns {@code response} with its lease. */
  public BrokerHeartbeatResponse recordHeartbeat(
      ChangeSet changes,
      Broker broker,
      BrokerHeartbeatRequest request,
      BrokerHeartbeatResponse response) {
    if (timeoutMs == 0 || !IncarnationIds.supportsLeases(broker.incarnationId())) {
      return response;
    }
    long nowMs = changes.getMonotonicMs();
    BrokerHealth health = getOrCreateHealth(changes, broker);
    health.heartbeatMs = nowMs;
    health.isExempt = SuspicionExemption.SENDER.isReportedIn(request.offlineLogDirs());
    hasReportedExemption |=
        health.isExempt || SuspicionExemption.ANY_BROKER.isReportedIn(request.offlineLogDirs());
    BrokerCondition condition = BrokerCondition.findIn(request.offlineLogDirs());
    if (condition != null) {
      health.condition = condition;
      health.mayHoldLongLease = false;
    }
    if (health.isFenced && broker.isActive() && isAutoRebalanceEnabled) {
      // The periodic election would return them later, and all at once.
      SuspectPartitions.addPreferredLeaderships(
          changes.getImage(), broker.id(), health.movedLeaderships);
    }
    health.isFenced = broker.isFenced();
    boolean isGranted =
        broker.isActive()
            && health.findSuspicion() == null
            && request.currentMetadataOffset() >= health.minLeaseOffset
            && controller.isCommitting(nowMs);
    if (isGranted) {
      health.leaseEndMs = Math.max(health.leaseEndMs, nowMs + Math.min(timeoutMs, MAX_LEASE_MS));
    }
    return LeaseGrant.create(Math.min(timeoutMs, MAX_LEASE_MS), isGranted, isAnyBrokerExempt)
        .encode(response);
  }

  @Override
  public Responsiveness getResponsiveness(int brokerId) {
    BrokerHealth health = brokers.get(brokerId);
    return health == null ? Responsiveness.NORMAL : health.getResponsiveness();
  }

  @Override
  public void recordRemoval(int followerId, int leaderId, long nowMs) {
    BrokerHealth health = brokers.get(followerId);
    if (health != null) {
      health.recordRemoval(leaderId, nowMs);
    }
  }

  @Override
  public void recordProposedAddition(int followerId, int leaderId, long nowMs) {
    BrokerHealth health = brokers.get(followerId);
    if (health != null) {
      health.recordProposedAddition(leaderId, nowMs);
    }
  }

  private BrokerHealth getOrCreateHealth(ChangeSet changes, Broker broker) {
    BrokerHealth previous = brokers.get(broker.id());
    if (previous != null && previous.brokerEpoch == broker.epoch()) {
      return previous;
    }
    var health =
        new BrokerHealth(
            broker.id(),
            broker.epoch(),
            previous == null ? new LinkedHashSet<>() : previous.movedLeaderships);
    // The previous controller may just have granted a lease, or have moved leaderships.
    health.heartbeatMs = changes.getMonotonicMs();
    health.leaseEndMs = changes.getMonotonicMs() + MAX_LEASE_MS;
    health.minLeaseOffset = changes.getImage().endOffset() - 1;
    // The previous controller's list of moved leaderships is lost, so the first heartbeat rebuilds
    // it.
    health.isFenced = true;
    health.mayHoldLongLease = !areAllControllersSuspecting(changes.getImage());
    brokers.put(broker.id(), health);
    return health;
  }

  private static boolean areAllControllersSuspecting(MetadataView image) {
    return image
            .cluster()
            .hasOnlyControllersMatching(id -> IncarnationIds.findBuild(id).isPresent())
        && !PeerCapabilities.hasLongLeases(image.cluster());
  }

  private void checkBrokers(ChangeSet changes) {
    long nowMs = changes.getMonotonicMs();
    List<BrokerHealth> monitored = listMonitoredBrokers(changes);
    monitored.forEach(health -> health.expireEvidence(nowMs));
    isAnyBrokerExempt = monitored.stream().anyMatch(this::isExempt);
    int minRemovalCount =
        Math.clamp(monitored.size() / BROKERS_PER_REMOVAL, MIN_REMOVAL_COUNT, MAX_REMOVAL_COUNT);
    long unresponsiveCount =
        monitored.stream()
            .filter(health ->
                nowMs - health.heartbeatMs > timeoutMs / 2
                    || health.findSuspicion() != null
                    || health.hasSlownessEvidence(minRemovalCount))
            .count();
    boolean isReliable =
        controller.checkReliability(changes, 2 * unresponsiveCount >= monitored.size());
    boolean isScanDue = nowMs >= nextScanMs;
    if (isScanDue) {
      nextScanMs = nowMs + SCAN_INTERVAL_MS;
      brokers.keySet().removeIf(brokerId -> changes.getImage().getBroker(brokerId) == null);
      bursts.recordImage(changes.getCommittedImage(), nowMs);
      monitored.stream()
          .filter(health ->
              health.findSuspicion() == null && health.hasSlownessEvidence(minRemovalCount))
          .forEach(health -> health.discardObsoleteRemovals(changes.getImage()));
    }
    overload.recordSlowBrokers(
        monitored.stream()
            .filter(health ->
                nowMs - health.heartbeatMs <= timeoutMs / 2
                    && health.hasSlownessEvidence(minRemovalCount))
            .map(health -> requireNonNull(changes.getImage().getBroker(health.brokerId)))
            .toList(),
        monitored.size(),
        nowMs);
    var current = new TreeMap<Integer, Suspicion>();
    for (BrokerHealth health : monitored) {
      Responsiveness previous = health.getResponsiveness();
      // A suspicion that precedes the exemption continues until the readmission.
      if (!health.mayHoldLongLease && (health.findSuspicion() != null || !isExempt(health))) {
        updateSuspicion(health, isReliable, minRemovalCount, nowMs);
      }
      if (isScanDue
          && health.getResponsiveness() == Responsiveness.SLOW
          && health.tryReadmit(changes.getImage(), nowMs)) {
        LOG.info(
            "Broker {} is no longer suspected, and gets {} leaderships back",
            health.brokerId,
            health.movedLeaderships.size());
      }
      Suspicion suspicion = health.findSuspicion();
      if (suspicion != null) {
        current.put(health.brokerId, suspicion);
      }
      boolean hasWork = suspicion != null || !health.movedLeaderships.isEmpty();
      if (previous.isBetterThan(health.getResponsiveness())
          || (isScanDue && hasWork && controller.isCommitting(nowMs))) {
        // One task for each broker lets small changes pass while a whole rack is excluded.
        engine.submit(
            Task.ofSingleStep(
                "apply suspicion", Priority.FAILOVER, step -> changePartitions(step, health)));
      }
    }
    suspicions = current;
  }

  /** A broker without a heartbeat in this term may be the one whose exemption others report. */
  private boolean isExempt(BrokerHealth health) {
    return health.isExempt == null ? hasReportedExemption : health.isExempt;
  }

  private List<BrokerHealth> listMonitoredBrokers(ChangeSet changes) {
    var monitored = new ArrayList<BrokerHealth>();
    for (Broker broker : changes.getImage().cluster().brokers()) {
      if (broker.isActive() && IncarnationIds.supportsLeases(broker.incarnationId())) {
        monitored.add(getOrCreateHealth(changes, broker));
      } else if (broker.isFenced() && brokers.containsKey(broker.id())) {
        // The first heartbeat after a pause unfences the broker, so none may see the fence.
        requireNonNull(brokers.get(broker.id())).isFenced = true;
      }
    }
    return monitored;
  }

  private void updateSuspicion(
      BrokerHealth health, boolean isReliable, int minRemovalCount, long nowMs) {
    Responsiveness state = health.getResponsiveness();
    if (nowMs - health.heartbeatMs > timeoutMs) {
      if (isReliable || state == Responsiveness.SILENT) {
        String reason = "no heartbeat for %d ms".formatted(timeoutMs);
        suspectBroker(health, new Suspicion(Responsiveness.SILENT, reason), nowMs);
      }
    } else if (state == Responsiveness.SILENT) {
      String reason =
          "it was silent, and must respond for %d ms and catch up"
              .formatted(health.getReadmissionDelayMs());
      health.setSuspicion(new Suspicion(Responsiveness.SLOW, reason), nowMs);
    } else if (state == Responsiveness.NORMAL
        && isReliable
        && !overload.isOverloaded(nowMs)
        && health.condition != BrokerCondition.CPU_BOUND
        && health.hasSlownessEvidence(minRemovalCount)) {
      List<Integer> leaderIds = health.listExcludingLeaders(bursts.hasRecentBurst(nowMs), nowMs);
      if (health.condition == BrokerCondition.SLOW_DISK) {
        String reason = "its disk syncs much more slowly than its followers";
        suspectBroker(health, new Suspicion(Responsiveness.SLOW, reason), nowMs);
      } else if (leaderIds.size() >= minRemovalCount) {
        String reason = "it replicates slowly from brokers %s".formatted(leaderIds);
        suspectBroker(health, new Suspicion(Responsiveness.SLOW, reason), nowMs);
      }
    }
  }

  private void suspectBroker(BrokerHealth health, Suspicion suspicion, long nowMs) {
    if (health.findSuspicion() == null) {
      suspicionCount.increment();
      LOG.warn(
          "Suspecting broker {} (epoch {}) and moving its leaderships: {}",
          health.brokerId,
          health.brokerEpoch,
          suspicion.reason());
    }
    health.setSuspicion(suspicion, nowMs);
  }

  private void changePartitions(ChangeSet changes, BrokerHealth health) {
    if (health.findSuspicion() == null) {
      int maxCount = MIN_RESTORATIONS_PER_STEP;
      if (health.condition != BrokerCondition.CPU_BOUND) {
        maxCount += health.movedLeaderships.size() / RESTORATION_DIVISOR;
      }
      partitions.restoreLeaderships(changes, health.brokerId, health.movedLeaderships, maxCount);
    } else if (changes.getMonotonicMs() > health.leaseEndMs) {
      partitions.excludeBroker(changes, health.brokerId, health.movedLeaderships);
      if (changes.getRecordCount() > 0) {
        health.minLeaseOffset = changes.getImage().endOffset() - 1;
      }
    }
  }
}
