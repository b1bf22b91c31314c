package io.towline.controller.suspicion;

import static java.util.Objects.requireNonNull;

import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.partition.BrokerSweeps;
import io.towline.controller.partition.ElectionRules;
import io.towline.controller.partition.LeaderHandovers;
import io.towline.controller.partition.SuspectPartitions;
import io.towline.controller.partition.Suspects;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.collection.IntTrie;
import io.towline.node.LeadershipLease;
import io.towline.node.PeerCapabilities;
import io.towline.node.Responsiveness;
import io.towline.protocol.extension.BrokerCondition;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.extension.LeaseGrant;
import io.towline.protocol.extension.SuspicionExemption;
import io.towline.protocol.message.cluster.BrokerHeartbeatRequest;
import io.towline.protocol.message.cluster.BrokerHeartbeatResponse;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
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

  /**
   * The leader answers an idle voter's Fetch after this time. A lease needs a majority's Fetch
   * within that and the limit of a commit, because a deposed controller may have no record to
   * commit.
   */
  private static final int IDLE_FETCH_WAIT_MS = 100;

  /** The period of readmissions, and of the rounds of {@link LeadershipReturns}. */
  private static final long ROUND_INTERVAL_MS = 250;

  /**
   * One check starts no further {@link BrokerHealth#scanPartitions} after this many replicas, which
   * take about an eighth of its period.
   */
  private static final int MAX_SCANNED_REPLICA_COUNT = 3_000;

  /** One leader's removal may be due to that leader's own link. */
  private static final int MIN_REMOVAL_COUNT = 2;

  private static final int MAX_REMOVAL_COUNT = 5;
  private static final int BROKERS_PER_REMOVAL = 6;

  private final ControllerEngine engine;
  private final int timeoutMs;
  private final boolean isAutoRebalanceEnabled;
  private final Suspicion silence;
  private final LeadershipReturns returns;
  private final SuspectExclusion exclusion;
  private final SuspectPartitions partitions;
  private final LeaderHandovers handovers;
  private final Int2ObjectMap<BrokerHealth> brokers = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<BrokerHealth> scannedBrokers = new Int2ObjectOpenHashMap<>();
  private final LongAdder suspicionCount = new LongAdder();
  private ControllerHealth controller = new ControllerHealth(0, 0);
  private ReplicaBursts bursts = new ReplicaBursts();
  private ClusterOverload overload = new ClusterOverload();
  private LateHeartbeats lateHeartbeats = new LateHeartbeats(0);
  private @Nullable MonitoredBrokers monitoredBrokers;
  private long nextRoundMs;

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
    handovers = rules.getHandovers();
    silence =
        new Suspicion(Responsiveness.UNRESPONSIVE, "no heartbeat for %d ms".formatted(timeoutMs));
    returns = new LeadershipReturns(engine, partitions);
    exclusion = new SuspectExclusion(engine, partitions, returns);
    if (timeoutMs > 0) {
      engine.setWriteListener(new PartitionChangeFeed(brokers, scannedBrokers, exclusion, returns));
      engine.scheduleTask(
          () -> Task.ofSingleStep("check responsiveness", Priority.URGENT, this::checkBrokers),
          Math.ceilDiv(timeoutMs, CHECKS_PER_TIMEOUT));
    }
  }

  public SuspectPartitions getPartitions() {
    return partitions;
  }

  public BrokerSweeps getSweeps() {
    return exclusion.getSweeps();
  }

  /** Returns the suspicions of unfenced brokers, by id. Thread-safe. */
  public Map<Integer, Suspicion> getSuspicions() {
    return suspicions;
  }

  /** Returns what the broker's last heartbeat reported about itself. */
  public BrokerCondition getCondition(int brokerId) {
    BrokerHealth health = brokers.get(brokerId);
    return health == null ? BrokerCondition.NORMAL : health.condition;
  }

  /** Returns whether the broker has asked not to be suspected, or may be about to. */
  public boolean isBrokerExempt(int brokerId) {
    BrokerHealth health = brokers.get(brokerId);
    return handovers.isExempt(brokerId) || (health != null && isExempt(health));
  }

  /** Returns how many suspicions this process has started. Thread-safe. */
  public long getSuspicionCount() {
    return suspicionCount.sum();
  }

  /** Discards all state, at the start and the end of a term. */
  public void resetState(long nowMs) {
    brokers.clear();
    scannedBrokers.clear();
    monitoredBrokers = null;
    exclusion.clear();
    returns.clear();
    suspicions = Map.of();
    controller = new ControllerHealth(timeoutMs / 2, nowMs);
    bursts = new ReplicaBursts();
    overload = new ClusterOverload();
    lateHeartbeats = new LateHeartbeats(timeoutMs);
    nextRoundMs = nowMs;
    hasReportedExemption = false;
    isAnyBrokerExempt = false;
  }

  /**
   * Records a heartbeat of {@code broker}, and returns {@code response} with its lease.
   *
   * @param isBeingFenced whether the broker is losing its leaderships, so that it gets no lease
   */
  public BrokerHeartbeatResponse recordHeartbeat(
      ChangeSet changes,
      Broker broker,
      BrokerHeartbeatRequest request,
      BrokerHeartbeatResponse response,
      boolean isBeingFenced) {
    if (timeoutMs == 0 || !IncarnationIds.supportsLeases(broker.incarnationId())) {
      return response;
    }
    long nowMs = changes.getMonotonicMs();
    BrokerHealth health = getOrCreateHealth(changes, broker);
    // The first heartbeat of a term or after a fence follows no earlier one.
    if (!health.isFenced) {
      lateHeartbeats.recordGap(
          health, controller.getRunningMs(nowMs) - health.heartbeatRunningMs, nowMs);
    }
    health.heartbeatMs = nowMs;
    health.heartbeatRunningMs = controller.getRunningMs(nowMs);
    health.appliedOffset = request.currentMetadataOffset();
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
      returns.addPreferredLeaderships(broker.id());
    }
    health.isFenced = broker.isFenced();
    boolean isGranted =
        broker.isActive()
            && !isBeingFenced
            && health.findSuspicion() == null
            && request.currentMetadataOffset() >= health.minLeaseOffset
            && controller.isCommitting(nowMs)
            && engine.getMajoritySilenceMs()
                <= Math.max(timeoutMs, MAX_LEASE_MS) / 2 + IDLE_FETCH_WAIT_MS;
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
  public void recordProposedAddition(int followerId, int leaderId, boolean isRejoin, long nowMs) {
    BrokerHealth health = brokers.get(followerId);
    if (health != null) {
      health.recordProposedAddition(leaderId, nowMs);
      if (isRejoin) {
        health.recordRejoin(nowMs);
      }
    }
  }

  private BrokerHealth getOrCreateHealth(ChangeSet changes, Broker broker) {
    BrokerHealth previous = brokers.get(broker.id());
    if (previous != null && previous.brokerEpoch == broker.epoch()) {
      return previous;
    }
    if (previous != null) {
      previous.endSuspicion();
    }
    var health = new BrokerHealth(broker);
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
    MonitoredBrokers monitored = updateMonitoredBrokers(changes);
    int brokerCount = monitored.getAll().size();
    // Most of a large cluster's brokers need no further inspection.
    var abnormal = new ArrayList<BrokerHealth>();
    isAnyBrokerExempt = false;
    for (BrokerHealth health : monitored.getAll()) {
      isAnyBrokerExempt |= isExempt(health);
      if (isLate(health, nowMs) || health.hasEvidence(nowMs)) {
        health.expireReports(suspicions.size(), nowMs);
        abnormal.add(health);
      }
    }
    int minRemovalCount =
        Math.clamp(brokerCount / BROKERS_PER_REMOVAL, MIN_REMOVAL_COUNT, MAX_REMOVAL_COUNT);
    String failedRack =
        monitored.findFailedRack(
            abnormal.stream().filter(health -> nowMs - health.heartbeatMs > timeoutMs).toList());
    long unresponsiveCount =
        abnormal.stream()
            .filter(health -> !health.isInRack(failedRack))
            .filter(health ->
                isLate(health, nowMs)
                    || health.findSuspicion() != null
                    || health.hasSlownessReport(minRemovalCount))
            .count();
    boolean isReliable =
        controller.checkReliability(
            changes, 2 * unresponsiveCount >= brokerCount - monitored.countBrokers(failedRack));
    boolean isRoundDue = nowMs >= nextRoundMs;
    if (isRoundDue) {
      nextRoundMs = nowMs + ROUND_INTERVAL_MS;
      bursts.recordImage(changes.getCommittedImage(), nowMs);
    }
    scanPartitions(changes.getImage(), abnormal, minRemovalCount, nowMs);
    overload.recordSlowBrokers(
        abnormal.stream()
            .filter(health -> !isLate(health, nowMs) && health.hasSlownessReport(minRemovalCount))
            .map(health -> requireNonNull(changes.getImage().getBroker(health.brokerId)))
            .toList(),
        brokerCount,
        nowMs);
    lateHeartbeats.updateTimeouts(abnormal, brokerCount, nowMs);
    var current = new TreeMap<Integer, Suspicion>();
    for (BrokerHealth health : abnormal) {
      // A suspicion that precedes the exemption continues until the readmission.
      if (!health.mayHoldLongLease && (health.findSuspicion() != null || !isExempt(health))) {
        updateSuspicion(
            health,
            isReliable,
            health.isInRack(failedRack) ? timeoutMs : lateHeartbeats.getTimeoutMs(health),
            minRemovalCount,
            nowMs);
      }
      if (isRoundDue
          && health.getResponsiveness() == Responsiveness.SLOW
          && health.tryReadmit(nowMs)) {
        LOG.info(
            "Broker {} is no longer suspected, and gets {} leaderships back",
            health.brokerId,
            returns.countLeaderships(health.brokerId));
      }
      Suspicion suspicion = health.findSuspicion();
      if (suspicion != null) {
        current.put(health.brokerId, suspicion);
      }
    }
    suspicions = current;
    exclusion.updateBrokers(abnormal, timeoutMs / 2, nowMs);
    if (isRoundDue && controller.isCommitting(nowMs) && !getSweeps().isSweeping()) {
      returns.startRound(changes.getCommittedImage(), monitored.getAll());
    }
  }

  private boolean isLate(BrokerHealth health, long nowMs) {
    return nowMs - health.heartbeatMs > timeoutMs / 2;
  }

  /** Scans the brokers that have waited longest, up to {@link #MAX_SCANNED_REPLICA_COUNT}. */
  private void scanPartitions(
      MetadataView image, List<BrokerHealth> candidates, int minRemovalCount, long nowMs) {
    Iterator<BrokerHealth> waiting =
        candidates.stream()
            .filter(health -> !isLate(health, nowMs) && health.needsScan(minRemovalCount, nowMs))
            .sorted(Comparator.comparingLong(health -> health.scanMs))
            .iterator();
    for (int replicaCount = 0; replicaCount < MAX_SCANNED_REPLICA_COUNT && waiting.hasNext(); ) {
      BrokerHealth health = waiting.next();
      health.scanPartitions(image, nowMs);
      scannedBrokers.put(health.brokerId, health);
      replicaCount += image.countPartitionsOfBroker(health.brokerId);
    }
  }

  /** A broker without a heartbeat in this term may be the one whose exemption others report. */
  private boolean isExempt(BrokerHealth health) {
    return health.isExempt == null ? hasReportedExemption : health.isExempt;
  }

  private MonitoredBrokers updateMonitoredBrokers(ChangeSet changes) {
    IntTrie<Broker> registrations = changes.getImage().cluster().brokers();
    if (monitoredBrokers == null || !monitoredBrokers.isCurrent(registrations)) {
      brokers.keySet().removeIf(brokerId -> registrations.get(brokerId) == null);
      monitoredBrokers =
          new MonitoredBrokers(registrations, broker -> getOrCreateHealth(changes, broker));
    }
    return monitoredBrokers;
  }

  private void updateSuspicion(
      BrokerHealth health,
      boolean isReliable,
      long silenceTimeoutMs,
      int minRemovalCount,
      long nowMs) {
    Responsiveness state = health.getResponsiveness();
    if (nowMs - health.heartbeatMs > timeoutMs) {
      if ((isReliable && nowMs - health.heartbeatMs > silenceTimeoutMs)
          || controller.isSilenceConfirmed(health.heartbeatMs, silenceTimeoutMs)
          || state == Responsiveness.UNRESPONSIVE) {
        suspectBroker(health, silence, nowMs);
      }
    } else if (state == Responsiveness.UNRESPONSIVE) {
      String reason =
          "it was silent, and must respond for %d ms and catch up"
              .formatted(health.getReadmissionDelayMs());
      health.setSuspicion(new Suspicion(Responsiveness.SLOW, reason), nowMs);
    } else if (state == Responsiveness.NORMAL
        && isReliable
        && !overload.isOverloaded(nowMs)
        && !lateHeartbeats.areManyLate()
        && health.condition != BrokerCondition.CPU_BOUND
        && health.hasSlownessReport(minRemovalCount)) {
      List<Integer> leaderIds = health.listExcludingLeaders(bursts.hasRecentBurst(nowMs), nowMs);
      if (health.condition == BrokerCondition.SLOW_DISK) {
        String reason = "its disk syncs much more slowly than its followers";
        suspectBroker(health, new Suspicion(Responsiveness.SLOW, reason), nowMs);
      } else if (leaderIds.size() >= minRemovalCount && health.isScanned(nowMs)) {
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
}
