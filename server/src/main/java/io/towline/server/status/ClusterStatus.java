package io.towline.server.status;

import io.towline.broker.lifecycle.StockFeatureCheck;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.config.BrokerConfigs;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.BuildId;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.protocol.message.quorum.DescribeQuorumResponse;
import io.towline.protocol.message.quorum.DescribeQuorumResponse.ReplicaState;
import io.towline.protocol.metadata.RegisterControllerRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The health of a cluster, from its leader's quorum description and its committed metadata. This is
 * the JSON of {@code towline status}.
 *
 * @param metadataVersion {@code unknown} until the node has any metadata
 * @param unhealthyPartitions the worst few
 * @param topicsWithMinIsrOne the replicated topics that set {@code min.insync.replicas=1}, as
 *     release 0.2.0 did by itself for two replicas
 * @param unsupportedFeatures the enabled features that a registered broker does not serve
 */
public record ClusterStatus(
    int leaderId,
    int epoch,
    long highWatermark,
    String metadataVersion,
    List<Voter> voters,
    List<BrokerStatus> brokers,
    Partitions partitions,
    List<PartitionHealth.UnhealthyPartition> unhealthyPartitions,
    List<String> topicsWithMinIsrOne,
    boolean retentionPaused,
    List<String> unsupportedFeatures) {
  /**
   * A replica that has not reached the commit point for this long is lagging. Healthy ones fetch at
   * least twice a second.
   */
  private static final long LAG_THRESHOLD_MS = 2000;

  /**
   * How far a node's copy of the metadata log is behind. Both values are -1 if it has not fetched
   * from this leader.
   *
   * @param timeMs the time since it was last caught up
   */
  public record Lag(long recordCount, long timeMs, boolean lagging) {
    static final Lag UNKNOWN = new Lag(-1, -1, true);
  }

  /**
   * A voter of the quorum.
   *
   * @param kind {@code towline}, {@code stock}, or {@code unknown} if it has not registered
   * @param build null for stock and for release 0.1.0
   * @param handover when and why it gave up the leadership within the last hour, or null
   */
  public record Voter(
      int id, String kind, @Nullable String build, Lag lag, @Nullable String handover) {}

  /**
   * A registered broker.
   *
   * @param state {@code active}, {@code fenced} or {@code shutting-down}
   * @param suspicion why the controller suspects this active broker, or null
   * @param kind as in {@link Voter}, like {@code build}
   * @param offlineDirectories the ids of its failed log directories that still have replicas
   */
  public record BrokerStatus(
      int id,
      String state,
      @Nullable String rack,
      Lag lag,
      @Nullable String suspicion,
      String kind,
      @Nullable String build,
      Set<Uuid> offlineDirectories) {
    public boolean hasProblem() {
      return hasProblemInMetadata() || lag.lagging() || suspicion != null;
    }

    boolean hasProblemInMetadata() {
      return !state.equals("active") || !offlineDirectories.isEmpty();
    }
  }

  /**
   * Partition counts. Replicas that a reassignment is adding do not make a partition
   * under-replicated.
   *
   * @param copyingReplicas the replicas that reassignments are adding and that are not in sync yet
   * @param unhealthy the partitions with any {@link PartitionHealth.Problem}
   */
  public record Partitions(
      int topicCount,
      int total,
      int offline,
      int underReplicated,
      int reassigning,
      int copyingReplicas,
      int underMinIsr,
      int blockedReassignments,
      int unhealthy) {
    static Partitions countPartitions(MetadataImage image, PartitionHealth health) {
      return new Partitions(
          image.topicCount(),
          image.partitionCount(),
          image.countPartitions(PartitionCondition.LEADERLESS),
          health.underReplicatedCount(),
          image.countPartitions(PartitionCondition.REASSIGNING),
          health.copyingReplicaCount(),
          health.underMinIsrCount(),
          health.blockedReassignmentCount(),
          health.unhealthyCount());
    }
  }

  /** Returns this status with the kind of each voter in {@code kindsById} replaced. */
  public ClusterStatus withVoterKinds(Map<Integer, String> kindsById) {
    List<Voter> next =
        voters.stream()
            .map(voter ->
                new Voter(
                    voter.id(),
                    kindsById.getOrDefault(voter.id(), voter.kind()),
                    voter.build(),
                    voter.lag(),
                    voter.handover()))
            .toList();
    return new ClusterStatus(
        leaderId,
        epoch,
        highWatermark,
        metadataVersion,
        next,
        brokers,
        partitions,
        unhealthyPartitions,
        topicsWithMinIsrOne,
        retentionPaused,
        unsupportedFeatures);
  }

  /** Creates the status without suspicions and handovers. */
  public static ClusterStatus create(
      DescribeQuorumResponse.Partition quorum, MetadataImage image, PartitionHealth health) {
    return create(quorum, image, health, _ -> null, _ -> null);
  }

  /**
   * Creates the status with the {@code suspicions} by broker id and {@code handovers} by voter id.
   */
  public static ClusterStatus create(
      DescribeQuorumResponse.Partition quorum,
      MetadataImage image,
      PartitionHealth health,
      IntFunction<@Nullable String> suspicions,
      IntFunction<@Nullable String> handovers) {
    // A node with a replaced disk appears twice; its latest fetch describes it.
    var replicas = new HashMap<Integer, ReplicaState>();
    Stream.concat(quorum.currentVoters().stream(), quorum.observers().stream())
        .sorted(Comparator.comparingLong(ReplicaState::lastFetchTimestamp))
        .forEach(replica -> replicas.put(replica.replicaId(), replica));
    long nowMs = getLeaderTimeMs(quorum);
    return new ClusterStatus(
        quorum.leaderId(),
        quorum.leaderEpoch(),
        quorum.highWatermark(),
        image.features().levels().isEmpty() ? "unknown" : image.metadataVersion().toString(),
        quorum.currentVoters().stream()
            .sorted(Comparator.comparingInt(ReplicaState::replicaId))
            .map(voter ->
                new Voter(
                    voter.replicaId(),
                    getKind(findIncarnationId(image, voter.replicaId())),
                    getBuild(findIncarnationId(image, voter.replicaId())),
                    computeLag(voter, quorum.highWatermark(), nowMs),
                    handovers.apply(voter.replicaId())))
            .toList(),
        image.getBrokers().stream()
            .map(broker ->
                new BrokerStatus(
                    broker.id(),
                    getState(broker),
                    broker.rack(),
                    computeLag(replicas.get(broker.id()), quorum.highWatermark(), nowMs),
                    suspicions.apply(broker.id()),
                    getKind(broker.incarnationId()),
                    getBuild(broker.incarnationId()),
                    health.offlineDirectories().getOrDefault(broker.id(), Set.of())))
            .toList(),
        Partitions.countPartitions(image, health),
        health.examples(),
        health.topicsWithMinIsrOne(),
        BrokerConfigs.isRetentionPaused(image),
        StockFeatureCheck.listUnsupportedFeatureNames(image));
  }

  /**
   * Returns whether a majority of the voters has fetched from the leader lately. A leader without
   * one describes the quorum until it resigns, although it may have a successor.
   */
  public static boolean hasMajority(DescribeQuorumResponse.Partition quorum) {
    long nowMs = getLeaderTimeMs(quorum);
    long fetchingCount =
        quorum.currentVoters().stream()
            .filter(voter -> nowMs - voter.lastFetchTimestamp() <= LAG_THRESHOLD_MS)
            .count();
    return fetchingCount > quorum.currentVoters().size() / 2;
  }

  /** The leader's own fetch timestamp is its current time. */
  private static long getLeaderTimeMs(DescribeQuorumResponse.Partition quorum) {
    return Stream.concat(quorum.currentVoters().stream(), quorum.observers().stream())
        .mapToLong(ReplicaState::lastFetchTimestamp)
        .max()
        .orElse(0);
  }

  private static Lag computeLag(@Nullable ReplicaState replica, long highWatermark, long nowMs) {
    if (replica == null || replica.logEndOffset() < 0) {
      return Lag.UNKNOWN;
    }
    long timeMs =
        replica.lastCaughtUpTimestamp() < 0
            ? -1
            : Math.max(0, nowMs - replica.lastCaughtUpTimestamp());
    return new Lag(
        Math.max(0, highWatermark - replica.logEndOffset()),
        timeMs,
        timeMs < 0 || timeMs > LAG_THRESHOLD_MS);
  }

  private static @Nullable Uuid findIncarnationId(MetadataImage image, int controllerId) {
    RegisterControllerRecord registration = image.cluster().controllers().get(controllerId);
    return registration == null ? null : registration.incarnationId();
  }

  private static String getKind(@Nullable Uuid incarnationId) {
    if (incarnationId == null) {
      return "unknown";
    }
    return IncarnationIds.isFromTowline(incarnationId) ? "towline" : "stock";
  }

  private static @Nullable String getBuild(@Nullable Uuid incarnationId) {
    return Optional.ofNullable(incarnationId)
        .flatMap(IncarnationIds::findBuild)
        .map(BuildId::toString)
        .orElse(null);
  }

  private static String getState(Broker broker) {
    if (broker.isFenced()) {
      return "fenced";
    }
    return broker.isInControlledShutdown() ? "shutting-down" : "active";
  }
}
