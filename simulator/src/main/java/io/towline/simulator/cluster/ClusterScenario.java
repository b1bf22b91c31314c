package io.towline.simulator.cluster;

import static io.towline.simulator.cluster.ClusterProgress.MIN_RECOVERY_RECORD_COUNT;
import static io.towline.simulator.cluster.ClusterProgress.PROGRESS_TIMEOUT_MS;
import static io.towline.simulator.cluster.ClusterProgress.waitUntil;
import static java.util.Objects.requireNonNull;

import io.towline.broker.lifecycle.LifecycleSettings;
import io.towline.broker.manager.ReplicaSettings;
import io.towline.controller.balance.BalanceSettings;
import io.towline.controller.cluster.ClusterSettings;
import io.towline.metadata.config.TopicConfigs;
import io.towline.metadata.feature.MetadataVersion;
import io.towline.node.follower.SnapshotSettings;
import io.towline.node.relay.RelaySettings;
import io.towline.protocol.message.topic.CreateTopicsRequest;
import io.towline.simulator.Scenario;
import io.towline.simulator.engine.Scheduler;
import io.towline.simulator.fault.FaultInjector;
import io.towline.simulator.fault.FaultKind;
import io.towline.simulator.fault.SlowMachines;
import io.towline.simulator.quorum.ClusterSpec;
import io.towline.simulator.quorum.Implementation;
import io.towline.simulator.quorum.QuorumCluster;
import io.towline.storage.StorageSettings;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Controllers and brokers under producers, consumers, admin requests and a random subset of the
 * faults. After every step, each partition's leader must hold every acknowledged record, and every
 * answer must be true. Once the faults stop, all replicas must return to their ISRs without an
 * unclean election.
 */
public final class ClusterScenario implements Scenario {
  /** Faults last longer with the balancer, which waits before each plan. */
  private static final int BALANCER_DURATION_FACTOR = 2;

  private enum Variant {
    PLAIN,
    TRANSACTIONS,
    SHARED_EPOCHS,
    COMPACTION,
    BALANCER,
    RACKS,
    CASCADES,
    TIERED,
    SHARE_GROUPS,
    RELAYS
  }

  private final boolean hasTransactions;
  private final boolean sharesEpochs;
  private final boolean hasCompaction;
  private final boolean hasRelays;
  private final boolean hasRacks;
  private final boolean hasCascades;
  private final boolean isTiered;
  private final boolean hasBalancer;
  private final boolean hasShareGroup;

  public ClusterScenario() {
    this(Variant.PLAIN);
  }

  private ClusterScenario(Variant variant) {
    hasCompaction = variant == Variant.COMPACTION;
    hasRelays = variant == Variant.RELAYS;
    hasShareGroup = variant == Variant.SHARE_GROUPS;
    hasRacks = variant == Variant.RACKS;
    hasCascades = variant == Variant.CASCADES;
    hasBalancer = variant == Variant.BALANCER;
    sharesEpochs = variant == Variant.SHARED_EPOCHS;
    isTiered = variant == Variant.TIERED;
    hasTransactions = isTiered || sharesEpochs || variant == Variant.TRANSACTIONS;
  }

  /**
   * Adds transactional producers, whose transactions must be atomic, isolated and fenced, and must
   * all end.
   */
  public static ClusterScenario createWithTransactions() {
    return new ClusterScenario(Variant.TRANSACTIONS);
  }

  /**
   * As {@link #createWithTransactions}, but each producer keeps its connections and its epoch, and
   * its requests are delayed beyond their retries.
   */
  public static ClusterScenario createWithSharedEpochs() {
    return new ClusterScenario(Variant.SHARED_EPOCHS);
  }

  /** Adds a compacted topic, a second log directory and slow moves to it, and loses no disks. */
  public static ClusterScenario createWithCompaction() {
    return new ClusterScenario(Variant.COMPACTION);
  }

  /**
   * Has four to six brokers and a balancer that rebuilds absent brokers within seconds and gets
   * random commands. Its last drain must complete.
   */
  public static ClusterScenario createWithBalancer() {
    return new ClusterScenario(Variant.BALANCER);
  }

  /** Has four to six brokers, which get their metadata through relays or from followers. */
  public static ClusterScenario createWithRelays() {
    return new ClusterScenario(Variant.RELAYS);
  }

  /**
   * Adds tiered topics, transactions on one of them, and a store that fails. Every record must stay
   * readable, and no object may outlive its topic.
   */
  public static ClusterScenario createWithTieredStorage() {
    return new ClusterScenario(Variant.TIERED);
  }

  /**
   * Adds a share group, which must process every record, and none after a confirmation or in two
   * members at once.
   */
  public static ClusterScenario createWithShareGroup() {
    return new ClusterScenario(Variant.SHARE_GROUPS);
  }

  /** Has six brokers in three racks, and adds failures of a whole rack. */
  public static ClusterScenario createWithRacks() {
    return new ClusterScenario(Variant.RACKS);
  }

  /** Adds power losses that reach all brokers one after another, with elections in between. */
  public static ClusterScenario createWithCascades() {
    return new ClusterScenario(Variant.CASCADES);
  }

  @Override
  public void run(Scheduler scheduler, boolean isTracing) {
    try (var failures = new UncaughtFailures()) {
      RandomGenerator random = scheduler.getRandom();
      MetadataVersion version =
          random.nextInt(4) == 0 && !hasShareGroup && !hasCascades
              ? scheduler.pickRandom(List.of(MetadataVersion.values()))
              : MetadataVersion.LATEST;

      boolean losesDisks = random.nextBoolean() && !hasCompaction;
      ClusterSpec spec = drawSpec(scheduler);
      scheduler.trace(
          () -> "%s, metadata.version=%s, losesDisks=%b".formatted(spec, version, losesDisks));
      var settings = new HashMap<>(drawSettings(scheduler));
      if (hasCompaction) {
        settings.put(
            ReplicaSettings.LOG_DIR_MOVE_RATE.name(),
            Long.toString(scheduler.drawLogUniform(200, 3_000)));
      }
      if (hasBalancer) {

        settings.put(
            BalanceSettings.ABSENCE_TIMEOUT_MS.name(),
            Long.toString(scheduler.drawLogUniform(500, 4_000)));
        settings.put(
            BalanceSettings.IMBALANCE_TIMEOUT_MS.name(),
            Long.toString(scheduler.drawLogUniform(1_000, 10_000)));
      }
      if (hasRelays) {
        settings.put(RelaySettings.DELIVERY.name(), random.nextInt(5) == 0 ? "followers" : "tree");
      }
      if (isTiered) {
        settings.putAll(TieredWorkload.drawSettings(scheduler));
      }
      if (hasShareGroup) {
        settings.putAll(ShareClients.drawSettings(scheduler));
      }
      var cluster = new SimulatedCluster(scheduler, failures, spec, version, settings);
      if (hasCompaction || (isTiered && !losesDisks)) {
        cluster.addSecondDirectories();
      }
      if (hasRacks) {
        cluster.assignRacks();
      }
      if (hasCascades) {
        // Beside a stock controller, the metadata records no blocked epoch.
        cluster.setFenceSupport(true);
      }
      startCluster(cluster);
      List<DataClients> clients =
          cluster.getTrackers().stream()
              .map(tracker ->
                  new DataClients(cluster, tracker, (int) scheduler.drawLogUniform(30, 300)))
              .toList();
      clients.forEach(DataClients::start);
      TransactionClients transactions =
          hasTransactions
              ? OptionalWorkloads.startTransactions(cluster, isTiered, sharesEpochs)
              : null;
      CompactedTable table = hasCompaction ? OptionalWorkloads.startTable(cluster) : null;
      TieredWorkload tiered = isTiered ? OptionalWorkloads.startTiered(cluster) : null;
      ShareClients shares = hasShareGroup ? OptionalWorkloads.startShareGroup(cluster) : null;
      BalanceOperator operator = hasBalancer ? new BalanceOperator(cluster) : null;
      if (operator != null) {
        operator.start();
      }
      runFaults(cluster, losesDisks, hasBalancer ? BALANCER_DURATION_FACTOR : 1);
      if (tiered != null) {
        tiered.stop();
      }
      if (operator != null) {
        operator.stop();
        waitUntil(cluster, "the balancer completes its work", operator::isComplete);
      }
      ClusterProgress.checkRecovery(cluster, clients);
      waitUntil(
          cluster,
          "every deleted topic's name is reusable",
          () -> AdminClients.areNamesReusable(cluster.getHistory().getLatestImage()));
      if (transactions != null) {
        OptionalWorkloads.checkTransactions(cluster, transactions);
      }
      if (shares != null) {
        waitUntil(cluster, "the share group completes every record", shares::isDrained);
      }
      if (table != null) {
        OptionalWorkloads.checkTable(cluster, table);
      }
      if (tiered != null) {
        waitUntil(cluster, "every tiered record is read", tiered.expectWholePass());
        tiered.deleteTopics();
        waitUntil(
            cluster,
            "no object outlives its topic",
            () -> cluster.getStore().getObjects().isEmpty());
      }
    }
  }

  private ClusterSpec drawSpec(Scheduler scheduler) {
    ClusterSpec spec =
        ClusterSpec.create(scheduler.pickRandom(List.of(1, 3, 3, 3, 5)))
            .withObservers(
                Collections.nCopies(
                    scheduler.pickRandom(
                        hasRacks
                            ? List.of(6)
                            : hasRelays || hasBalancer || isTiered
                                ? List.of(4, 5, 6)
                                : List.of(3, 3, 4)),
                    Implementation.TOWLINE));
    return scheduler.getRandom().nextInt(5) == 0 ? spec.withDynamicVoters(1, false) : spec;
  }

  /** Timeouts are short, so that leases end and followers lag within a run of a few seconds. */
  private static Map<String, String> drawSettings(Scheduler scheduler) {
    return Map.of(
        ClusterSettings.SESSION_TIMEOUT_MS.name(),
        Long.toString(scheduler.drawLogUniform(800, 3_000)),
        ReplicaSettings.REPLICA_LAG_TIME_MAX_MS.name(),
        Long.toString(scheduler.drawLogUniform(800, 3_000)),
        LifecycleSettings.HEARTBEAT_INTERVAL_MS.name(),
        "250",
        ClusterSettings.SUSPICION_TIMEOUT_MS.name(),
        Long.toString(scheduler.drawLogUniform(200, 800)),
        ReplicaSettings.STALL_TIMEOUT_MS.name(),
        Long.toString(scheduler.drawLogUniform(20, 400)),
        ReplicaSettings.REPLICA_FETCH_WAIT_MAX_MS.name(),
        "300",
        SnapshotSettings.MAX_BYTES_BETWEEN_SNAPSHOTS.name(),
        Long.toString(scheduler.drawLogUniform(2_000, 50_000)),
        StorageSettings.SYNC_THREADS.name(),
        "1",
        TopicConfigs.MIN_INSYNC_REPLICAS.name(),
        "2");
  }

  static void startCluster(SimulatedCluster cluster) {
    Scheduler scheduler = cluster.getScheduler();
    QuorumCluster quorum = cluster.getQuorum();
    quorum.getNetwork().setLatencyUs(scheduler.drawLogUniform(100, 20_000));
    quorum
        .getNodes()
        .forEach(node -> node.getMachine().setDiskLatencyUs(scheduler.drawLogUniform(200, 20_000)));
    quorum.startAll();
    waitUntil(cluster, "every broker is active", () -> ClusterProgress.areBrokersActive(cluster));
    var topic =
        new CreateTopicsRequest.Topic(
            SimulatedCluster.DATA_TOPIC_NAME,
            scheduler.getRandom().nextInt(1, 4),
            (short) -1,
            List.of(),
            List.of());
    cluster.sendRequest(
        requireNonNull(quorum.findLeader()),
        new CreateTopicsRequest(List.of(topic), 0, false),
        _ -> {});
    waitUntil(
        cluster,
        "the data topic exists",
        () -> cluster.getHistory().getLatestImage().topicCount() > 0);
    cluster.openTrackers();
  }

  private void runFaults(SimulatedCluster cluster, boolean losesDisks, long durationFactor) {
    Scheduler scheduler = cluster.getScheduler();
    RandomGenerator random = scheduler.getRandom();
    var admin = new AdminClients(cluster);
    admin.start((int) scheduler.drawLogUniform(50, 500));
    var forwarding = new ForwardingClients(cluster);
    forwarding.start((int) scheduler.drawLogUniform(50, 500));
    var brokerFaults = new BrokerFaults(cluster, losesDisks);
    brokerFaults.start((int) scheduler.drawLogUniform(400, 4_000));
    var replicationFaults = new ReplicationFaults(cluster, losesDisks);
    if (random.nextBoolean()) {
      replicationFaults.start((int) scheduler.drawLogUniform(300, 2_000));
    }
    var slowMachines = new SlowMachines(cluster.getQuorum(), cluster::getBrokerNodes);
    if (random.nextBoolean()) {
      slowMachines.start((int) scheduler.drawLogUniform(2_000, 20_000));
    }
    var rackFaults = new RackFaults(cluster);
    if (hasRacks) {
      rackFaults.start((int) scheduler.drawLogUniform(1_000, 4_000));
    }
    var cascadingFaults = new CascadingFaults(cluster);
    if (hasCascades) {
      cascadingFaults.start();
    }
    FaultInjector faults =
        FaultInjector.start(
            cluster.getQuorum(),
            FaultKind.drawSubset(random),
            (int) scheduler.drawLogUniform(200, 2_000),
            random.nextDouble(0.2));
    cluster.runUntil(() -> false, durationFactor * random.nextInt(4_000, 12_000));
    scheduler.trace(() -> "faults stop");
    faults.stop();
    brokerFaults.stop();
    replicationFaults.stop();
    slowMachines.stop();
    rackFaults.stop();
    cascadingFaults.stop();
    admin.stop();
    forwarding.stop();
    long endOffset = cluster.getHistory().getLatestImage().endOffset();
    BooleanSupplier isCommitting =
        () ->
            cluster.getHistory().getLatestImage().endOffset()
                > endOffset + MIN_RECOVERY_RECORD_COUNT;
    if (!cluster.runUntil(isCommitting, PROGRESS_TIMEOUT_MS) && faults.getOperator().isNeeded()) {
      faults.getOperator().recoverQuorum();
    }
  }
}
