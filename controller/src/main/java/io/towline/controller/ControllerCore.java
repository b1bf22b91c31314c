package io.towline.controller;

import io.towline.config.Config;
import io.towline.config.NodeSettings;
import io.towline.controller.balance.Balancer;
import io.towline.controller.balance.load.BackgroundWork;
import io.towline.controller.cluster.AllocateProducerIdsHandler;
import io.towline.controller.cluster.BrokerFencing;
import io.towline.controller.cluster.BrokerHeartbeatHandler;
import io.towline.controller.cluster.BrokerRegistrationHandler;
import io.towline.controller.cluster.BrokerSessions;
import io.towline.controller.cluster.ClusterSettings;
import io.towline.controller.cluster.ControlledShutdowns;
import io.towline.controller.cluster.ControllerRegistrationHandler;
import io.towline.controller.cluster.UnregisterBrokerHandler;
import io.towline.controller.comparison.BrokerChannel;
import io.towline.controller.comparison.LogComparisons;
import io.towline.controller.engine.ControllerEngine;
import io.towline.controller.engine.Task;
import io.towline.controller.operation.Instants;
import io.towline.controller.operation.Priority;
import io.towline.controller.operation.RequestHandler;
import io.towline.controller.partition.AlterPartitionHandler;
import io.towline.controller.partition.AlterReassignmentsHandler;
import io.towline.controller.partition.AssignReplicasToDirsHandler;
import io.towline.controller.partition.AutomaticMinIsr;
import io.towline.controller.partition.ElectLeadersHandler;
import io.towline.controller.partition.ElectionRules;
import io.towline.controller.partition.FullLeaders;
import io.towline.controller.partition.LeaderElections;
import io.towline.controller.partition.ListReassignmentsHandler;
import io.towline.controller.partition.MinIsrChanges;
import io.towline.controller.partition.PartitionSettings;
import io.towline.controller.partition.Reassignments;
import io.towline.controller.partition.RefusedExpansions;
import io.towline.controller.suspicion.FailureDetector;
import io.towline.controller.topic.CreatePartitionsHandler;
import io.towline.controller.topic.CreateTopicsHandler;
import io.towline.controller.topic.DeleteTopicsHandler;
import io.towline.controller.topic.MutationQuotas;
import io.towline.controller.topic.NameReuseBarrier;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.protocol.Request;
import io.towline.protocol.Response;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The engine with the handlers and periodic tasks of brokers, topics and partitions. Like the
 * engine it is deterministic and belongs to one thread, so the simulator runs it unchanged.
 */
public final class ControllerCore {
  private static final Logger LOG = LoggerFactory.getLogger(ControllerCore.class);

  private final int nodeId;
  private final QuorumAccess quorum;
  private final Config config;
  private final ControllerEngine engine;
  private final BrokerSessions sessions;
  private final NameReuseBarrier nameReuseBarrier;
  private final ElectionRules electionRules;
  private final MinIsrChanges minIsrChanges;
  private final BrokerFencing fencing;
  private final ControlledShutdowns shutdowns;
  private final FailureDetector failureDetector;
  private final LeaderElections elections;
  private final LogComparisons comparisons;
  private final Balancer balancer;
  private final AutomaticMinIsr automaticMinIsr;
  private final RefusedExpansions refusedExpansions = new RefusedExpansions();
  private final List<RequestHandler<?, ?>> handlers;

  public ControllerCore(
      Config config,
      String clusterId,
      QuorumAccess quorum,
      BrokerChannel brokerChannel,
      BackgroundWork background,
      RandomGenerator random) {
    this.quorum = quorum;
    nodeId = config.get(NodeSettings.NODE_ID);
    this.config = config;
    var configs = new EffectiveConfigs(config);
    engine = new ControllerEngine(config, quorum.log(), quorum.pendingImages(), random);
    sessions = new BrokerSessions(config);
    nameReuseBarrier = new NameReuseBarrier(sessions);
    electionRules = new ElectionRules(config, configs);
    elections = new LeaderElections(electionRules, engine);
    minIsrChanges =
        new MinIsrChanges(
            electionRules, configs, sessions::getAppliedOffset, elections::requestMissingLeaders);
    electionRules.setMinIsrCheck(minIsrChanges::isAppliedBy);
    automaticMinIsr = new AutomaticMinIsr(minIsrChanges);
    comparisons = new LogComparisons(engine, elections, brokerChannel);
    electionRules.setLatestLogFinder(comparisons::findLatestLog);
    var quotas = new MutationQuotas(config);
    fencing = new BrokerFencing(sessions, elections, engine);
    failureDetector =
        new FailureDetector(
            config.get(ClusterSettings.SUSPICION_TIMEOUT_MS),
            config.get(PartitionSettings.AUTO_LEADER_REBALANCE),
            engine,
            electionRules);
    electionRules.setResponsiveness(failureDetector::getResponsiveness);
    shutdowns = new ControlledShutdowns(sessions, fencing, elections, engine, failureDetector);
    var reassignments = new Reassignments(electionRules, automaticMinIsr);
    balancer =
        new Balancer(
            config,
            engine,
            electionRules,
            reassignments,
            new DetectorSignals(failureDetector),
            brokerChannel,
            background);
    handlers =
        List.of(
            new BrokerRegistrationHandler(clusterId, quorum.kraftVersion(), sessions, elections),
            new BrokerHeartbeatHandler(
                sessions, fencing, shutdowns, elections, engine, failureDetector),
            new UnregisterBrokerHandler(sessions, elections),
            new AllocateProducerIdsHandler(),
            new ControllerRegistrationHandler(elections::requestMissingLeaders),
            new CreateTopicsHandler(
                config, configs, quotas, nameReuseBarrier, balancer::getPlacementAdvice),
            new CreatePartitionsHandler(quotas, balancer::getPlacementAdvice),
            new DeleteTopicsHandler(config, quotas, nameReuseBarrier),
            new AlterPartitionHandler(
                electionRules,
                failureDetector.getPartitions(),
                minIsrChanges,
                refusedExpansions,
                List.of(failureDetector.getSweeps(), fencing.getSweeps())),
            new AlterReassignmentsHandler(reassignments),
            new ListReassignmentsHandler(),
            new ElectLeadersHandler(electionRules, comparisons::awaitsAnswer),
            new AssignReplicasToDirsHandler(electionRules));

    engine.scheduleTask(
        () ->
            Task.ofSingleStep(
                "check missing leaders", Priority.FAILOVER, _ -> elections.requestMissingLeaders()),
        config.get(PartitionSettings.UNCLEAN_ELECTION_INTERVAL_MS));
    engine.scheduleTask(
        () -> Task.ofSingleStep("check leases", Priority.URGENT, fencing::checkLeases),
        BrokerFencing.CHECK_INTERVAL_MS);
    engine.scheduleTask(
        () ->
            Task.ofSingleStep(
                "check leaderless partitions", Priority.FAILOVER, comparisons::checkPartitions),
        LogComparisons.CHECK_INTERVAL_MS);
    engine.scheduleTask(
        () ->
            Task.ofSingleStep(
                "check full disks", Priority.NORMAL, electionRules.getFullLeaders()::checkBrokers),
        FullLeaders.CHECK_INTERVAL_MS);
    engine.scheduleTask(nameReuseBarrier::createCleanupTask, NameReuseBarrier.CLEANUP_INTERVAL_MS);
    if (config.get(PartitionSettings.AUTO_LEADER_REBALANCE)) {
      engine.scheduleTask(
          elections::createPreferredLeaderTask,
          TimeUnit.SECONDS.toMillis(
              config.get(PartitionSettings.IMBALANCE_CHECK_INTERVAL_SECONDS)));
    }
  }

  public ControllerEngine getEngine() {
    return engine;
  }

  public List<RequestHandler<?, ?>> getHandlers() {
    return handlers;
  }

  /** Returns the one of {@link #getHandlers} that serves {@code request}. */
  @SuppressWarnings("unchecked") // A request type determines its response type.
  public <R extends Response> RequestHandler<? extends Request<R>, R> getHandler(
      Request<R> request) {
    return (RequestHandler<? extends Request<R>, R>)
        handlers.stream()
            .filter(handler -> handler.getRequestType().isInstance(request))
            .findFirst()
            .orElseThrow();
  }

  public FailureDetector getFailureDetector() {
    return failureDetector;
  }

  public Balancer getBalancer() {
    return balancer;
  }

  public MinIsrChanges getMinIsrChanges() {
    return minIsrChanges;
  }

  BrokerSessions getSessions() {
    return sessions;
  }

  boolean hasDeferredElections(MetadataImage image) {
    return elections.hasDeferredElections(image);
  }

  ElectionRules getElectionRules() {
    return electionRules;
  }

  /** Activates or deactivates; {@code latestImage} includes the records of an open transaction. */
  public void handleLeaderChange(
      int leaderId, int epoch, MetadataImage latestImage, Instants time) {
    int activeEpoch = engine.getActiveEpoch();
    if (leaderId == nodeId && activeEpoch == epoch) {
      return;
    }
    if (activeEpoch >= 0) {
      LOG.info(
          "No longer the active controller of epoch {}: the leader of epoch {} is {}",
          activeEpoch,
          epoch,
          leaderId < 0 ? "unknown" : leaderId);
      engine.deactivate();
      sessions.deactivate();
      elections.deactivate();
      electionRules.getFullLeaders().clear();
      refusedExpansions.deactivate();
      comparisons.deactivate();
      balancer.deactivate();
      failureDetector.resetState(time.monotonicMs());
    }
    if (leaderId == nodeId) {
      LOG.info(
          "Becoming the active controller of epoch {} at offset {}",
          epoch,
          latestImage.endOffset());
      engine.activate(
          epoch,
          latestImage,
          time,
          changes -> {
            Activation.appendRecords(changes, quorum.bootstrapBatches(), config);
            sessions.activate(changes.getImage(), time.monotonicMs());
            fencing.activate(time.monotonicMs());
            shutdowns.activate();
            nameReuseBarrier.activate();
            elections.activate(changes.getImage());
            minIsrChanges.activate(changes.getImage());
            refusedExpansions.activate(changes.buildImage());
            failureDetector.resetState(time.monotonicMs());
          });
      // The predecessor may have committed an unfencing without the elections that follow it.
      elections.requestMissingLeaders();
      // A stock predecessor can leave a reassignment open after a new target.
      engine.submit(elections.createReassignmentTask());
      engine.submit(automaticMinIsr.createTask(latestImage));
      engine.submit(refusedExpansions.createTask());
    }
  }

  /** Notes that {@link #handleBrokerExit} will follow, so that the broker counts as silent. */
  public void handleImminentExit(int brokerId, long brokerEpoch, boolean isProven) {
    sessions.recordExit(brokerId, brokerEpoch, isProven);
  }

  /** Fences a broker whose listeners refuse connections. */
  public void handleBrokerExit(int brokerId, long brokerEpoch) {
    engine.submit(
        Task.ofSingleStep(
            "handle broker exit",
            Priority.URGENT,
            changes -> fencing.handleBrokerExit(changes.getImage(), brokerId, brokerEpoch)));
  }
}
