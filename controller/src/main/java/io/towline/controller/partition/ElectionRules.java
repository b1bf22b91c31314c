package io.towline.controller.partition;

import io.towline.config.Config;
import io.towline.controller.election.ElectionInputs;
import io.towline.controller.election.LeaderRelease;
import io.towline.controller.election.UnlistedReplicas;
import io.towline.metadata.Broker;
import io.towline.metadata.MetadataView;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionEntry;
import io.towline.metadata.PartitionKey;
import io.towline.metadata.Topic;
import io.towline.metadata.config.EffectiveConfigs;
import io.towline.node.Responsiveness;
import io.towline.protocol.extension.IncarnationIds;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.function.ToIntBiFunction;

/** The configuration and the state outside the log that elections depend on, and their counters. */
public final class ElectionRules implements ElectionInputs {
  private final ElectionConfigCache topicConfigs;
  private final boolean electsLastKnownLeader;
  private final LongAdder uncleanElectionCount = new LongAdder();
  private final LongAdder elrElectionCount = new LongAdder();
  private final UnverifiedReplicas unverifiedReplicas = new UnverifiedReplicas();
  private final LastIsrEpochs departures = new LastIsrEpochs();
  private final FullLeaders fullLeaders = new FullLeaders(this);
  private final BacklogWaits backlogWaits = new BacklogWaits();
  private final LeaderHandovers handovers = new LeaderHandovers();
  private final Set<Integer> unresponsiveBrokerIds = new HashSet<>();
  private final Set<Integer> deferredLeaderIds = new HashSet<>();
  private ToIntBiFunction<PartitionKey, MetadataView> latestLogFinder =
      (_, _) -> Partition.NO_LEADER;
  private IntFunction<Responsiveness> responsiveness = _ -> Responsiveness.NORMAL;
  private BiPredicate<Topic, Integer> hasAppliedMinIsr = (_, _) -> true;

  public ElectionRules(Config config, EffectiveConfigs topicConfigs) {
    this.topicConfigs = new ElectionConfigCache(topicConfigs);
    electsLastKnownLeader = config.get(PartitionSettings.ELECT_LAST_KNOWN_LEADER);
  }

  public long getUncleanElectionCount() {
    return uncleanElectionCount.sum();
  }

  /** Returns how many leaders came from the eligible leader replicas. */
  public long getElrElectionCount() {
    return elrElectionCount.sum();
  }

  /** Sets the source of the broker with a leaderless partition's latest log, or -1 if unknown. */
  public void setLatestLogFinder(ToIntBiFunction<PartitionKey, MetadataView> finder) {
    latestLogFinder = finder;
  }

  /** Sets the source of each broker's responsiveness, by broker id. */
  public void setResponsiveness(IntFunction<Responsiveness> source) {
    responsiveness = source;
  }

  /** Sets the test of whether a broker has reported that it applies a topic's minimum ISR. */
  public void setMinIsrCheck(BiPredicate<Topic, Integer> check) {
    hasAppliedMinIsr = check;
  }

  @Override
  public boolean mayUseEarlierMinIsr(MetadataView image, Topic topic, int brokerId) {
    Broker broker = image.getBroker(brokerId);
    return broker != null
        && !IncarnationIds.isFromTowline(broker.incarnationId())
        && !hasAppliedMinIsr.test(topic, brokerId);
  }

  @Override
  public boolean isLessResponsive(int candidateId, int leaderId) {
    return responsiveness.apply(leaderId).isBetterThan(responsiveness.apply(candidateId));
  }

  @Override
  public boolean isFull(MetadataView image, Partition partition, int brokerId) {
    return fullLeaders.isFull(image, partition, brokerId);
  }

  @Override
  public LeaderRelease getOptionalRelease(Broker leader, Topic topic) {
    return handovers.getOptionalRelease(leader, topic);
  }

  @Override
  public boolean hasApprovedHandover(MetadataView image, int brokerId) {
    return handovers.hasApproved(image, brokerId);
  }

  @Override
  public boolean hasSentHeartbeat(int brokerId) {
    return backlogWaits.hasSentHeartbeat(brokerId);
  }

  @Override
  public boolean hasBacklogWaitTimedOut(MetadataView image, int backlogBrokerId, int candidateId) {
    return backlogWaits.hasTimedOut(image, backlogBrokerId, candidateId);
  }

  BacklogWaits getBacklogWaits() {
    return backlogWaits;
  }

  public LeaderHandovers getHandovers() {
    return handovers;
  }

  public FullLeaders getFullLeaders() {
    return fullLeaders;
  }

  @Override
  public boolean isUnresponsive(int brokerId) {
    return !unresponsiveBrokerIds.isEmpty() && unresponsiveBrokerIds.contains(brokerId);
  }

  @Override
  public UnlistedReplicas getUnlistedReplicas(PartitionEntry entry) {
    return unverifiedReplicas.getReplicas(PartitionKey.of(entry), entry.partition());
  }

  @Override
  public int findLastCommitEpoch(PartitionEntry entry, int[] completeIds) {
    return departures.findLastCommitEpoch(PartitionKey.of(entry), entry.partition(), completeIds);
  }

  @Override
  public int findLatestLog(MetadataView image, PartitionEntry entry) {
    return latestLogFinder.applyAsInt(PartitionKey.of(entry), image);
  }

  UnverifiedReplicas getUnverifiedReplicas() {
    return unverifiedReplicas;
  }

  /**
   * Returns the modifiable set of brokers that no clean election chooses before their next
   * heartbeat.
   */
  Set<Integer> getUnresponsiveBrokerIds() {
    return unresponsiveBrokerIds;
  }

  /**
   * Returns the modifiable set of brokers that an election has skipped because of {@link
   * #mayUseEarlierMinIsr}.
   */
  Set<Integer> getDeferredLeaderIds() {
    return deferredLeaderIds;
  }

  LastIsrEpochs getDepartures() {
    return departures;
  }

  void countUncleanElection() {
    uncleanElectionCount.increment();
  }

  void countElrElection() {
    elrElectionCount.increment();
  }

  @Override
  public boolean electsLastKnownLeader() {
    return electsLastKnownLeader;
  }

  @Override
  public int getMinIsr(MetadataView image, Topic topic) {
    return topicConfigs.getValues(image, topic).minIsr();
  }

  @Override
  public boolean allowsUncleanElection(MetadataView image, Topic topic) {
    return topicConfigs.getValues(image, topic).allowsUncleanElection();
  }
}
