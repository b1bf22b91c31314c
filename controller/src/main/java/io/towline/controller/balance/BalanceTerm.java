package io.towline.controller.balance;

import io.towline.config.Config;
import io.towline.controller.balance.load.BackgroundWork;
import io.towline.controller.balance.load.BrokerLoad;
import io.towline.controller.balance.load.LoadCollector;
import io.towline.controller.balance.plan.MovePlanner;
import io.towline.controller.balance.plan.Plan;
import io.towline.controller.balance.plan.PlanInput;
import io.towline.controller.operation.ChangeSet;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.BalanceStore;
import io.towline.metadata.config.BalanceStore.Run;
import io.towline.network.Futures;
import io.towline.protocol.extension.balance.BalanceStatus.Activity;
import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.MoveReason;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The balancer during one term of the active controller. It plans whenever the {@link Demand} has
 * changed or is still unmet after the last plan's moves, and otherwise only samples the load.
 */
final class BalanceTerm {
  private static final Logger LOG = LoggerFactory.getLogger(BalanceTerm.class);

  private static final long CHECK_INTERVAL_MS = 1_000;
  private static final long BUSY_SAMPLE_INTERVAL_MS = 2_000;
  private static final long IDLE_SAMPLE_INTERVAL_MS = 10_000;

  /** Brokers that join or are cordoned together get one plan. */
  private static final long SETTLING_TIME_MS = 4_000;

  /** Write rates over a shorter time, as after a failover, are too noisy to change leaders. */
  private static final long MIN_RATE_DURATION_MS = 20_000;

  /** A rebalance that ends with rates over a shorter time is checked once more at this one. */
  private static final long SETTLED_RATE_DURATION_MS = 120_000;

  /** A repair waits for fresh samples only this long. */
  private static final long MAX_REPAIR_DELAY_MS = 5_000;

  private static final long MIN_RETRY_DELAY_MS = 2_000;
  private static final long MAX_RETRY_DELAY_MS = 120_000;

  /** A rebalance ends after this many plans, so that it does not follow a changing load. */
  private static final int MAX_PLAN_COUNT = 6;

  final LoadCollector collector;
  final MoveScheduler scheduler;
  final BrokerRoles brokerRoles;

  private final Config config;
  private final BackgroundWork background;
  private final BrokerSignals signals;
  private final ImbalanceMonitor imbalance;
  private final CompletedGoals completedGoals = new CompletedGoals();
  private final long maxDelayMs;
  private Demand demand = Demand.NONE;
  private long nextCheckMs;
  private long sampleEndMs = Long.MIN_VALUE;
  private long watchEndMs = Long.MIN_VALUE;
  private long nextPlanMs;
  private long retryDelayMs;
  private int planCount;
  private boolean isReplanDue;
  private boolean isPlanBalancing;
  private boolean hasPlanRates;
  private boolean isWorking;

  /** Identifies the plan that is being computed, or is null. */
  private @Nullable Object pendingPlanToken;

  private @Nullable Plan computedPlan;
  private Map<MoveReason, Integer> blockedCounts = Map.of();
  private Set<Integer> overloadedIds = Set.of();
  private long workStartMs = -1;
  private long workEndMs = -1;

  BalanceTerm(
      Config config,
      BackgroundWork background,
      MoveExecutor executor,
      LoadCollector collector,
      ChangeSet changes) {
    this.config = config;
    this.background = background;
    this.collector = collector;
    signals = executor.signals();
    maxDelayMs = Math.ceilDiv(config.get(BalanceSettings.ABSENCE_TIMEOUT_MS), 4);
    var pacer = new MovePacer(config.get(BalanceSettings.MOVES_PER_BROKER), signals);
    scheduler =
        new MoveScheduler(
            executor,
            pacer,
            new SpaceBudget(config.get(BalanceSettings.MAX_DISK_PERCENT)),
            changes.getImage());
    brokerRoles = new BrokerRoles(config.get(BalanceSettings.ABSENCE_TIMEOUT_MS), changes);
    imbalance = new ImbalanceMonitor(config.get(BalanceSettings.IMBALANCE_TIMEOUT_MS));
    nextCheckMs = changes.getMonotonicMs();
    nextPlanMs = nextCheckMs;
  }

  void runStep(ChangeSet changes) {
    long nowMs = changes.getMonotonicMs();
    updateDemandIfDue(changes);
    if (nowMs < sampleEndMs) {
      boolean isBusy = demand.hasWork() || scheduler.isBusy() || nowMs < watchEndMs;
      collector.sendRequests(
          changes.getCommittedImage(),
          nowMs,
          isBusy ? capDelay(BUSY_SAMPLE_INTERVAL_MS) : IDLE_SAMPLE_INTERVAL_MS,
          nowMs < watchEndMs);
    }
    if (computedPlan != null) {
      acceptPlan(changes, computedPlan);
      computedPlan = null;
    }
    scheduler.runStep(changes, demand.roles(), collector.getLoads());
    if (isPlanDue(changes)) {
      startPlan(changes);
    }
    updateWorkTimes(nowMs);
  }

  /** Samples until {@code endMs} even if the balancer is off. */
  void watchLoad(long endMs) {
    sampleEndMs = Math.max(sampleEndMs, endMs);
  }

  /** Shortens the sampling interval for a while, since a tool is waiting. */
  void sampleOften(long nowMs) {
    watchEndMs = nowMs + IDLE_SAMPLE_INTERVAL_MS;
  }

  void updateDemandIfDue(ChangeSet changes) {
    changes.allowSplit();
    if (changes.getMonotonicMs() >= nextCheckMs) {
      updateDemand(changes);
    }
  }

  /** Updates the demand from the state of {@code changes}, and discards a plan that it outdates. */
  void updateDemand(ChangeSet changes) {
    MetadataView image = changes.getImage();
    long nowMs = changes.getMonotonicMs();
    nextCheckMs = nowMs + capDelay(CHECK_INTERVAL_MS);
    brokerRoles.updateAbsences(changes);
    // A command can replace a factor with the one that its topic has, which is then complete.
    boolean isFactorReplaced =
        !BalanceStore.listReplicationFactors(image)
            .entrySet()
            .containsAll(demand.replicationFactors().entrySet());
    completedGoals.removeGoals(changes);
    Demand next = computeDemand(image, nowMs);
    boolean hasNewBroker = next.hasNewBroker(demand, image);
    if (BalanceStore.isEnabled(image)
        && next.run() == Run.NONE
        && (hasNewBroker
            || next.hasNewEvacuation(demand)
            || imbalance.checkLoads(getAvailableLoads(next), nowMs))) {
      changes.append(BalanceStore.createRunRecord(Run.AUTOMATIC));
      imbalance.restartTimeouts();
      next = computeDemand(image, nowMs);
    }
    if (hasNewBroker || isFactorReplaced || next.outdatesPlanOf(demand)) {
      discardPlan(nowMs);
    } else if (!next.roles().equals(demand.roles())) {
      resetBackoff(nowMs);
    }
    demand = next;
    overloadedIds = ImbalanceMonitor.listOverloadedIds(image, getAvailableLoads(next));
    if (BalanceStore.isEnabled(image) || demand.hasWork() || scheduler.isBusy()) {
      sampleEndMs = Math.max(sampleEndMs, nowMs + IDLE_SAMPLE_INTERVAL_MS);
    } else if (nowMs >= sampleEndMs) {
      collector.clear();
    }
  }

  /** Plans again soon, since the cause of an empty plan may be resolved. */
  void resetBackoff(long nowMs) {
    nextPlanMs = Math.min(nextPlanMs, nowMs + capDelay(SETTLING_TIME_MS));
    retryDelayMs = 0;
  }

  void cancelMoves(ChangeSet changes) {
    discardPlan(changes.getMonotonicMs());
    scheduler.revertMoves(changes, demand.roles());
  }

  /** Returns the brokers that were above the mean of their rack at the last check. */
  Set<Integer> getOverloadedIds() {
    return overloadedIds;
  }

  Demand computeDemand(MetadataView image, long nowMs) {
    return Demand.compute(
        image,
        brokerRoles.computeRoles(image, nowMs),
        brokerRoles.getUnregisteredRole(image, nowMs),
        collector.getLoads(),
        config.get(BalanceSettings.MAX_DISK_PERCENT));
  }

  PlanInput createInput(MetadataImage image, Demand planDemand) {
    return planDemand.createInput(image, Map.copyOf(collector.getLoads()), signals, config);
  }

  Demand getDemand() {
    return demand;
  }

  /** Returns the stalled moves and what the last plan could not move, which may overlap. */
  Map<MoveReason, Integer> getBlockedCounts() {
    var counts = new TreeMap<>(scheduler.getStalledCounts());
    if (demand.hasWork()) {
      blockedCounts.forEach((reason, count) -> counts.merge(reason, count, Math::max));
    }
    return counts;
  }

  long getElapsedMs() {
    return workEndMs - workStartMs;
  }

  Activity getActivity() {
    if (scheduler.isBusy()) {
      return Activity.MOVING;
    } else if (!demand.hasWork() && scheduler.getRunningMoves().isEmpty()) {
      return Activity.IDLE;
    }
    return demand.isPlannable() && retryDelayMs == 0 ? Activity.PLANNING : Activity.BLOCKED;
  }

  /** A short absence timeout is of use only if the other delays are shorter still. */
  private long capDelay(long delayMs) {
    return Math.min(delayMs, maxDelayMs);
  }

  private void discardPlan(long nowMs) {
    scheduler.clearQueue();
    pendingPlanToken = null;
    computedPlan = null;
    blockedCounts = Map.of();
    planCount = 0;
    retryDelayMs = 0;
    // Changes that keep coming must not postpone the plan for ever.
    nextPlanMs = isReplanDue && demand.hasWork() ? nextPlanMs : nowMs + capDelay(SETTLING_TIME_MS);
    isReplanDue = true;
  }

  private Map<Integer, BrokerLoad> getAvailableLoads(Demand current) {
    var loads = new HashMap<>(collector.getLoads());
    loads.keySet().removeIf(brokerId -> current.roles().get(brokerId) != BrokerRole.AVAILABLE);
    return loads;
  }

  private boolean isPlanDue(ChangeSet changes) {
    long nowMs = changes.getMonotonicMs();
    long lastChangeMs = scheduler.getLastChangeMs();
    if (pendingPlanToken != null
        || nowMs < nextPlanMs
        || !demand.isPlannable()
        || (scheduler.isBusy() && !isReplanDue)) {
      return false;
    }
    // Moves that continue during a new plan keep ending, so no sample is newer than all of them.
    long sinceMs = isReplanDue ? Long.MIN_VALUE : lastChangeMs + 1;
    return collector.isComplete(changes.getCommittedImage(), sinceMs)
        || (demand.needsRepair()
            && nowMs - capDelay(MAX_REPAIR_DELAY_MS) >= Math.max(nextPlanMs, sinceMs));
  }

  private void startPlan(ChangeSet changes) {
    MetadataImage image = changes.buildImage();
    boolean isMeasured = collector.isComplete(image);
    PlanInput input = createInput(image, isMeasured ? demand : demand.withoutBalancing());
    hasPlanRates =
        collector.getDurationMs(changes.getMonotonicMs()) >= capDelay(MIN_RATE_DURATION_MS);
    if (!hasPlanRates) {
      input.goals().remove(PlanInput.Goal.BALANCE_LEADERS);
    }
    var token = new Object();
    pendingPlanToken = token;
    isReplanDue = false;
    isPlanBalancing = isMeasured && demand.isBalancing();
    Futures.handleResult(
        background.submit(() -> MovePlanner.computePlan(input)),
        (plan, failure) -> {
          if (!token.equals(pendingPlanToken)) {
            return;
          }
          if (plan == null) {
            LOG.error(
                "Cannot compute a plan; retrying in {} ms", capDelay(MAX_RETRY_DELAY_MS), failure);
            pendingPlanToken = null;
            retryDelayMs = capDelay(MAX_RETRY_DELAY_MS);
            nextPlanMs = nextCheckMs + retryDelayMs;
          }
          computedPlan = plan;
        });
  }

  private void acceptPlan(ChangeSet changes, Plan plan) {
    long nowMs = changes.getMonotonicMs();
    pendingPlanToken = null;
    blockedCounts = plan.blockedCounts();
    scheduler.setQueue(plan.moves(), plan.copiedBytes(), nowMs);
    boolean isEmpty = plan.moves().isEmpty();
    if (!isEmpty) {
      LOG.info(
          "Moving {} partitions, which copies {} bytes; blocked: {}",
          plan.moves().size(),
          plan.copiedBytes(),
          blockedCounts);
    }
    retryDelayMs =
        isEmpty
            ? Math.clamp(
                2 * retryDelayMs, capDelay(MIN_RETRY_DELAY_MS), capDelay(MAX_RETRY_DELAY_MS))
            : 0;
    nextPlanMs = nowMs + Math.max(capDelay(MIN_RETRY_DELAY_MS), retryDelayMs);
    if (!isPlanBalancing) {
      return;
    } else if (!hasPlanRates) {
      retryDelayMs = 0;
      nextPlanMs = nowMs + capDelay(MIN_RATE_DURATION_MS) - collector.getDurationMs(nowMs);
      return;
    }
    boolean isFinal = isEmpty && scheduler.getRunningMoves().isEmpty();
    if (isFinal || ++planCount > MAX_PLAN_COUNT) {
      LOG.info("The rebalance is complete after {} moves", scheduler.getCompletedCount());
      changes.append(BalanceStore.createRunRecord(Run.NONE));
      imbalance.recordBaseline(getAvailableLoads(demand), nowMs);
      long remainingMs = SETTLED_RATE_DURATION_MS - collector.getDurationMs(nowMs);
      if (remainingMs > 0) {
        imbalance.scheduleRecheck(nowMs + remainingMs);
      }
      updateDemand(changes);
    }
  }

  private void updateWorkTimes(long nowMs) {
    Activity activity = getActivity();
    if (activity == Activity.IDLE) {
      isWorking = false;
    } else if (isWorking) {
      // The time before the first move does not count.
      workStartMs = scheduler.isBusy() || scheduler.getCompletedCount() > 0 ? workStartMs : nowMs;
      workEndMs = nowMs;
    } else {
      isWorking = true;
      scheduler.resetCounts();
      workStartMs = nowMs;
      workEndMs = nowMs;
    }
  }
}
