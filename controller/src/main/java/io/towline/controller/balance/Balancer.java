package io.towline.controller.balance;

import io.towline.config.Config;
import io.towline.controller.balance.load.BackgroundWork;
import io.towline.controller.balance.load.LoadCollector;
import io.towline.controller.balance.plan.HotspotFinder;
import io.towline.controller.balance.plan.MovePlanner;
import io.towline.controller.balance.plan.PlanInput;
import io.towline.controller.comparison.BrokerChannel;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.ChangeSet;
import io.towline.controller.operation.Priority;
import io.towline.controller.partition.ElectionRules;
import io.towline.controller.partition.Reassignments;
import io.towline.controller.topic.PlacementAdvice;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.MetadataView;
import io.towline.metadata.config.BalanceStore;
import io.towline.metadata.log.TopologyRecords;
import io.towline.protocol.extension.balance.BalanceCommand;
import io.towline.protocol.extension.balance.BalanceRequests.Query;
import io.towline.protocol.extension.balance.BalanceStatus;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Balances, drains and repairs the cluster from the active controller. It is deterministic, and
 * belongs to the controller thread. See docs/design/balancer.md.
 */
public final class Balancer {
  static final long STEP_INTERVAL_MS = 200;

  /** With the balancer off, sampling continues this long after a query. */
  private static final long WATCH_DURATION_MS = 600_000;

  private final Config config;
  private final BrokerChannel channel;
  private final BackgroundWork background;
  private final MoveExecutor executor;
  private final CommandRecords commandRecords;
  private @Nullable BalanceTerm term;

  public Balancer(
      Config config,
      ControllerEngine engine,
      ElectionRules rules,
      Reassignments reassignments,
      BrokerSignals signals,
      BrokerChannel channel,
      BackgroundWork background) {
    this.config = config;
    this.channel = channel;
    this.background = background;
    executor = new MoveExecutor(reassignments, signals);
    commandRecords = new CommandRecords(rules);
    engine.scheduleTask(
        () ->
            Task.ofSingleStep(
                "balance", Priority.NORMAL, changes -> getTerm(changes).runStep(changes)),
        STEP_INTERVAL_MS);
  }

  /** Drops the state of the term that has ended. The next one resumes from the log. */
  public void deactivate() {
    term = null;
  }

  /** Returns the brokers that new partitions should avoid. */
  public PlacementAdvice getPlacementAdvice(MetadataView image) {
    var drainedIds = BalanceStore.listDrainedBrokerIds(image);
    return term == null || !BalanceStore.isEnabled(image)
        ? new PlacementAdvice(drainedIds, Set.of(), Set.of())
        : new PlacementAdvice(drainedIds, term.getDemand().fillingIds(), term.getOverloadedIds());
  }

  /** Collects the inputs of a report, and returns its computation, which any thread may run. */
  public Supplier<Record> prepareReport(ChangeSet changes, Query query) {
    BalanceTerm current = getTerm(changes);
    long nowMs = changes.getMonotonicMs();
    current.watchLoad(nowMs + WATCH_DURATION_MS);
    return switch (query) {
      case Query.Status _ -> {
        // A new controller must not report that it is idle before its first step.
        current.updateDemandIfDue(changes);
        BalanceStatus status = BalanceReports.describeStatus(current, changes.getImage(), nowMs);
        yield () -> status;
      }
      case Query.Busiest _ -> {
        PlanInput input = current.createInput(changes.buildImage(), Demand.NONE);
        yield () -> HotspotFinder.findHotspots(input);
      }
      case Query.Topology _ -> {
        MetadataImage image = changes.buildImage();
        yield () -> TopologyRecords.encodeImage(image);
      }
      case Query.DryRun(BalanceCommand command) -> {
        commandRecords.appendRecords(changes, command);
        MetadataImage image = changes.buildImage();
        changes.discardRecords();
        PlanInput input = current.createInput(image, current.computeDemand(image, nowMs));
        boolean isLoadComplete = current.collector.isComplete(image);
        yield () ->
            BalanceReports.describePlan(MovePlanner.computePlan(input), image, isLoadComplete);
      }
    };
  }

  BalanceTerm getTerm(ChangeSet changes) {
    if (term == null) {
      term =
          new BalanceTerm(
              config,
              background,
              executor,
              new LoadCollector(
                  channel, background, new DirectoryBalancer(config, channel, background)),
              changes);
    }
    return term;
  }

  CommandRecords getCommandRecords() {
    return commandRecords;
  }

  BackgroundWork getBackground() {
    return background;
  }
}
