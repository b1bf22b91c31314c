package io.towline.server.metrics;

import io.towline.controller.ControllerStatus;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.PartitionCondition;
import io.towline.node.follower.MetadataUpdate;
import io.towline.raft.RaftStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * The metrics of the controller role. Counts of brokers and partitions come from committed state.
 */
final class ControllerMetrics {
  private static final String CONTROLLER = "kafka.controller:type=KafkaController,name=";
  private static final String EVENTS = "kafka.controller:type=ControllerEventManager,name=";
  private static final String STATS = "kafka.controller:type=ControllerStats,name=";
  private static final Duration MILLISECOND = Duration.ofMillis(1);
  private static final Duration MICROSECOND = Duration.ofNanos(1000);
  private static final int STATE_FENCED = 10;
  private static final int STATE_CONTROLLED_SHUTDOWN = 20;
  private static final int STATE_ACTIVE = 30;

  private final RecentRate busyNanos = new RecentRate();
  private final RecentRate uncleanElections = new RecentRate();
  private final RecentRate elrElections = new RecentRate();

  void addActivity(Samples samples, ControllerStatus status) {
    samples
        .addGauge("controller_active", "1 on the active controller.", status.isActive() ? 1 : 0)
        .exportAs(CONTROLLER + "ActiveControllerCount");
    samples
        .addCounter(
            "controller_leader_changes",
            "Leaders that this node has seen.",
            status.leaderChangeCount())
        .exportAs(CONTROLLER + "NewActiveControllersCount");
    samples
        .addCounter("controller_operations", "Operations started.", status.startedOperationCount())
        .exportAs(CONTROLLER + "EventQueueOperationsStartedCount");
    samples
        .addCounter(
            "controller_operation_timeouts",
            "Operations that timed out in a queue or found it full.",
            status.timedOutOperationCount())
        .exportAs(CONTROLLER + "EventQueueOperationsTimedOutCount");
    samples
        .addCounter(
            "controller_heartbeat_timeouts",
            "Heartbeats that timed out in a queue.",
            status.timedOutHeartbeatCount())
        .exportAs(CONTROLLER + "TimedOutBrokerHeartbeatCount");
    samples
        .addCounter(
            "controller_errors", "Operations that failed unexpectedly.", status.errorCount())
        .exportAs(CONTROLLER + "MetadataErrorCount");
    samples
        .addCounter(
            "controller_unclean_elections",
            "Leaders elected that may lack records.",
            status.uncleanElectionCount())
        .exportAs(STATS + "UncleanLeaderElectionsPerSec", "Count");
    samples.addAttribute(
        STATS + "UncleanLeaderElectionsPerSec",
        "OneMinuteRate",
        uncleanElections.update(status.uncleanElectionCount()));
    samples
        .addCounter(
            "controller_elr_elections",
            "Leaders elected from the eligible leader replicas.",
            status.elrElectionCount())
        .exportAs(STATS + "ElectionFromEligibleLeaderReplicasPerSec", "Count");
    samples.addAttribute(
        STATS + "ElectionFromEligibleLeaderReplicasPerSec",
        "OneMinuteRate",
        elrElections.update(status.elrElectionCount()));
    samples
        .addGauge(
            "controller_idle_ratio",
            "The share of the last minute in which the controller thread was idle.",
            Math.max(0, 1 - busyNanos.update(status.busyNanos()) / 1e9))
        .exportAs(EVENTS + "AvgIdleRatio");
    samples.addPercentiles(
        "controller_queue_time_seconds",
        "How long recent operations waited in a queue.",
        status.queueTimeMs(),
        MILLISECOND);
    samples.addHistogramBean(
        EVENTS + "EventQueueTimeMs",
        status.queueTimeMs(),
        MILLISECOND,
        status.startedOperationCount());
    samples.addHistogramBean(
        EVENTS + "EventQueueProcessingTimeMs",
        status.processingTimeMicros(),
        MICROSECOND,
        status.startedOperationCount());
    status
        .heartbeatAgesMs()
        .forEach((brokerId, ageMs) ->
            samples.addAttribute(
                CONTROLLER + "TimeSinceLastHeartbeatReceivedMs,broker=" + brokerId,
                "Value",
                ageMs));
  }

  static void addClusterState(
      Samples samples, MetadataUpdate update, RaftStatus quorum, boolean hasStaticVoters) {
    MetadataImage image = update.image();
    List<Broker> brokers = image.getBrokers();
    samples
        .addGauge(
            "active_brokers",
            "Registered brokers that are not fenced.",
            countBrokers(brokers, broker -> !broker.isFenced()))
        .exportAs(CONTROLLER + "ActiveBrokerCount");
    samples
        .addGauge(
            "fenced_brokers",
            "Registered brokers that are fenced.",
            countBrokers(brokers, Broker::isFenced))
        .exportAs(CONTROLLER + "FencedBrokerCount");
    samples
        .addGauge(
            "shutting_down_brokers",
            "Brokers in controlled shutdown.",
            countBrokers(brokers, Broker::isInControlledShutdown))
        .exportAs(CONTROLLER + "ControlledShutdownBrokerCount");
    samples
        .addGauge("topics", "Topics in the cluster.", image.topicCount())
        .exportAs(CONTROLLER + "GlobalTopicCount");
    samples
        .addGauge("partitions", "Partitions in the cluster.", image.partitionCount())
        .exportAs(CONTROLLER + "GlobalPartitionCount");
    samples
        .addGauge(
            "offline_partitions",
            "Partitions without a leader.",
            image.countPartitions(PartitionCondition.LEADERLESS))
        .exportAs(CONTROLLER + "OfflinePartitionsCount");
    samples
        .addGauge(
            "imbalanced_partitions",
            "Partitions that their first replica does not lead.",
            image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER))
        .exportAs(CONTROLLER + "PreferredReplicaImbalanceCount");
    for (Broker broker : brokers) {
      int unfencedState =
          broker.isInControlledShutdown() ? STATE_CONTROLLED_SHUTDOWN : STATE_ACTIVE;
      samples.addAttribute(
          CONTROLLER + "BrokerRegistrationState,broker=" + broker.id(),
          "Value",
          broker.isFenced() ? STATE_FENCED : unfencedState);
    }
    samples.addAttribute(CONTROLLER + "LastAppliedRecordOffset", "Value", image.endOffset() - 1);
    samples.addAttribute(
        CONTROLLER + "LastCommittedRecordOffset",
        "Value",
        Math.max(quorum.highWatermark(), image.endOffset()) - 1);
    samples.addAttribute(CONTROLLER + "LastAppliedRecordTimestamp", "Value", update.timestampMs());
    samples.addAttribute(
        CONTROLLER + "LastAppliedRecordLagMs",
        "Value",
        System.currentTimeMillis() - update.timestampMs());
    samples.addAttribute(
        CONTROLLER + "IgnoredStaticVoters",
        "Value",
        hasStaticVoters && quorum.kraftVersion() > 0 ? 1 : 0);
  }

  private static int countBrokers(List<Broker> brokers, Predicate<Broker> condition) {
    return (int) brokers.stream().filter(condition).count();
  }
}
