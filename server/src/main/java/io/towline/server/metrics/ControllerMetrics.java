package io.towline.server.metrics;

import io.towline.controller.ControllerStatus;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.PartitionCondition;
import io.towline.node.Responsiveness;
import io.towline.node.follower.MetadataUpdate;
import io.towline.server.status.QuorumObservation;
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

  private ControllerMetrics() {}

  static void addActivity(
      Samples samples, RecentActivity recent, ControllerStatus status, QuorumObservation quorum) {
    samples
        .addGauge(
            "controller_active",
            "1 on the active controller.",
            status.isActive() && quorum.description().isPresent() ? 1 : 0)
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
    samples.addCounter(
        "controller_unclean_elections",
        "Leaders elected that may lack records.",
        status.uncleanElectionCount());
    recent.addMeterBean(
        samples, STATS + "UncleanLeaderElectionsPerSec", status.uncleanElectionCount());
    samples.addCounter(
        "controller_elr_elections",
        "Leaders elected from the eligible leader replicas.",
        status.elrElectionCount());
    recent.addMeterBean(
        samples, STATS + "ElectionFromEligibleLeaderReplicasPerSec", status.elrElectionCount());
    samples
        .addGauge(
            "controller_idle_ratio",
            "The share of the last minute in which the controller thread was idle.",
            Math.max(0, 1 - recent.computeRate(EVENTS + "AvgIdleRatio", status.busyNanos()) / 1e9))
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
    samples.addCounter(
        "broker_suspicions",
        "Times that this controller began to suspect a broker.",
        status.suspicionCount());
    status
        .suspicions()
        .forEach((brokerId, suspicion) ->
            samples.addGauge(
                "broker_suspected",
                "1 for each broker that the active controller suspects.",
                1,
                "broker",
                brokerId.toString(),
                "reason",
                suspicion.responsiveness() == Responsiveness.SLOW ? "slow" : "silent"));
    status
        .heartbeatAgesMs()
        .forEach((brokerId, ageMs) ->
            samples.addAttribute(
                CONTROLLER + "TimeSinceLastHeartbeatReceivedMs,broker=" + brokerId,
                "Value",
                ageMs));
  }

  static void addClusterState(
      Samples samples, MetadataUpdate update, QuorumObservation quorum, boolean hasStaticVoters) {
    MetadataImage image = update.image();
    List<Broker> brokers = image.getBrokers();
    var counts = new ClusterCounts(samples, quorum.isMetadataCurrent());
    counts.addCount(
        "ActiveBrokerCount",
        "active_brokers",
        "Registered brokers that are not fenced.",
        countBrokers(brokers, broker -> !broker.isFenced()));
    counts.addCount(
        "FencedBrokerCount",
        "fenced_brokers",
        "Registered brokers that are fenced.",
        countBrokers(brokers, Broker::isFenced));
    counts.addCount(
        "ControlledShutdownBrokerCount",
        "shutting_down_brokers",
        "Brokers in controlled shutdown.",
        countBrokers(brokers, Broker::isInControlledShutdown));
    counts.addCount("GlobalTopicCount", "topics", "Topics in the cluster.", image.topicCount());
    counts.addCount(
        "GlobalPartitionCount", "partitions", "Partitions in the cluster.", image.partitionCount());
    counts.addCount(
        "OfflinePartitionsCount",
        "offline_partitions",
        "Partitions without a leader.",
        image.countPartitions(PartitionCondition.LEADERLESS));
    counts.addCount(
        "PreferredReplicaImbalanceCount",
        "imbalanced_partitions",
        "Partitions that their first replica does not lead.",
        image.countPartitions(PartitionCondition.NOT_ON_PREFERRED_LEADER));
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
        Math.max(quorum.status().highWatermark(), image.endOffset()) - 1);
    samples.addAttribute(CONTROLLER + "LastAppliedRecordTimestamp", "Value", update.timestampMs());
    samples.addAttribute(
        CONTROLLER + "LastAppliedRecordLagMs",
        "Value",
        System.currentTimeMillis() - update.timestampMs());
    samples.addAttribute(
        CONTROLLER + "IgnoredStaticVoters",
        "Value",
        hasStaticVoters && quorum.status().kraftVersion() > 0 ? 1 : 0);
  }

  /**
   * Omits outdated gauges, which would distort a {@code max} over all nodes. Stock's MBeans always
   * exist.
   */
  private record ClusterCounts(Samples samples, boolean isCurrent) {
    void addCount(String beanName, String gaugeName, String help, int count) {
      samples.addAttribute(CONTROLLER + beanName, "Value", count);
      if (isCurrent) {
        samples.addGauge(gaugeName, help, count);
      }
    }
  }

  private static int countBrokers(List<Broker> brokers, Predicate<Broker> condition) {
    return (int) brokers.stream().filter(condition).count();
  }
}
