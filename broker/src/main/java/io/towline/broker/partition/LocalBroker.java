package io.towline.broker.partition;

import io.towline.broker.latency.LatencyMonitor;
import io.towline.broker.partition.follower.FollowerReads;
import io.towline.broker.partition.leader.DeferredBatches;
import io.towline.config.concurrent.Scheduler;
import io.towline.coordinator.shard.RemoteClocks;
import io.towline.metadata.Broker;
import io.towline.metadata.BrokerIds;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.metadata.config.BalanceStore;
import io.towline.node.LeadershipLease;
import io.towline.node.RackDiversity;
import io.towline.protocol.ApiException;
import io.towline.protocol.ErrorCode;
import io.towline.protocol.Uuid;
import io.towline.protocol.extension.IncarnationIds;
import io.towline.storage.store.LogStore;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What all replicas of a broker share: its identity, its clock and the latest metadata. */
public final class LocalBroker {
  private final int id;
  private final Scheduler scheduler;
  private final DiskExecutor diskExecutor;
  private final long maxLagMs;
  private final long maxBatchBytes;
  private final FollowerReads followerReads;
  private final SafetyChecks checks;
  private final LeadershipLease lease = new LeadershipLease();
  private final LatencyMonitor latencies;
  private final Throttle leaderThrottle;
  private final Throttle followerThrottle;
  private final Throttle moveThrottle;
  private final CopyPacer copyPacer;
  private final DeferredBatches deferredBatches = new DeferredBatches();
  private final TrafficCounters traffic = new TrafficCounters();
  private final AtomicLong electionCount = new AtomicLong();
  private volatile @Nullable RemoteLogs remoteLogs;
  private volatile long epoch = -1;
  private volatile boolean isStopping;
  private volatile boolean isHandingOver;
  private volatile @Nullable ExpectedElections expectedElections;
  private volatile long maxTransactionBytes = Long.MAX_VALUE;
  private volatile MetadataImage image = MetadataImage.EMPTY;

  /** Creates a broker whose leaders remove a follower that lags by more than {@code maxLagMs}. */
  public LocalBroker(
      int id,
      Scheduler scheduler,
      DiskExecutor diskExecutor,
      long maxLagMs,
      long minStallMs,
      long maxBatchBytes,
      BooleanSupplier contentionCheck,
      FollowerReads followerReads,
      SafetyChecks checks) {
    this.followerReads = followerReads;
    this.diskExecutor = diskExecutor;
    this.id = id;
    this.scheduler = scheduler;
    this.maxLagMs = maxLagMs;
    this.maxBatchBytes = maxBatchBytes;
    this.checks = checks;
    latencies =
        new LatencyMonitor(
            id,
            minStallMs,
            lease,
            contentionCheck,
            brokerId -> RackDiversity.findRack(getImage(), brokerId),
            scheduler.getNowMs());
    leaderThrottle = new Throttle(scheduler);
    followerThrottle = new Throttle(scheduler);
    moveThrottle = new Throttle(scheduler);
    copyPacer = new CopyPacer(scheduler);
  }

  public int getId() {
    return id;
  }

  public Scheduler getScheduler() {
    return scheduler;
  }

  public RemoteClocks getRemoteClocks() {
    return checks.remoteClocks();
  }

  /** Returns whether the replicas have applied all metadata that was committed at this call. */
  public CompletableFuture<Boolean> confirmMetadata() {
    return checks.metadataCheck().get();
  }

  /** Returns null on a broker without tiered storage. */
  public @Nullable RemoteLogs findRemoteLogs() {
    return remoteLogs;
  }

  /** Returns the remote logs, or throws KAFKA_STORAGE_ERROR on a broker without tiered storage. */
  public RemoteLogs requireRemoteLogs() {
    RemoteLogs current = remoteLogs;
    if (current == null) {
      throw new ApiException(ErrorCode.KAFKA_STORAGE_ERROR);
    }
    return current;
  }

  public void setRemoteLogs(RemoteLogs logs) {
    remoteLogs = logs;
  }

  public long getMaxLagMs() {
    return maxLagMs;
  }

  /** Returns the size of the largest batch that this broker can send to a follower. */
  public long getMaxBatchBytes() {
    return maxBatchBytes;
  }

  public LeadershipLease getLease() {
    return lease;
  }

  public LatencyMonitor getLatencies() {
    return latencies;
  }

  public TrafficCounters getTraffic() {
    return traffic;
  }

  public FollowerReads getFollowerReads() {
    return followerReads;
  }

  /** Returns the limit on what this broker sends to throttled followers. */
  public Throttle getLeaderThrottle() {
    return leaderThrottle;
  }

  /** Returns the limit on what this broker's throttled replicas fetch. */
  public Throttle getFollowerThrottle() {
    return followerThrottle;
  }

  /** Returns the limit on what moves between log directories copy. */
  public Throttle getMoveThrottle() {
    return moveThrottle;
  }

  public CopyPacer getCopyPacer() {
    return copyPacer;
  }

  /**
   * Whether the metadata lists broker {@code brokerId} in the ISR, which exempts it from throttles.
   */
  public boolean isInIsr(PartitionId partitionId, int brokerId) {
    Partition partition = image.getPartition(partitionId.topicId(), partitionId.index());
    return partition != null && partition.isInIsr(brokerId);
  }

  public boolean isAddingReplica(PartitionId partitionId, int brokerId) {
    Partition partition = image.getPartition(partitionId.topicId(), partitionId.index());
    return partition != null && BrokerIds.contains(partition.addingReplicas(), brokerId);
  }

  /** Whether a move of the balancer, and not of an operator, adds broker {@code brokerId}. */
  public boolean isAddedByBalancer(PartitionId partitionId, int brokerId) {
    return isAddingReplica(partitionId, brokerId)
        && BalanceStore.findMoveTarget(image, partitionId.topicId(), partitionId.index()) != null;
  }

  /** Notes a leader's append, which each replica that is being added must copy too. */
  void recordAppend(PartitionId partitionId, int sizeBytes) {
    Partition partition =
        copyPacer.isCopying()
            ? image.getPartition(partitionId.topicId(), partitionId.index())
            : null;
    if (partition != null && partition.addingReplicas().length > 0) {
      copyPacer.exemptBytes((long) sizeBytes * partition.addingReplicas().length);
    }
  }

  /**
   * Whether broker {@code brokerId} has registered since {@code brokerEpoch}, unless that is -1.
   */
  public boolean isReplacedEpoch(int brokerId, long brokerEpoch) {
    Broker registration = brokerEpoch < 0 ? null : image.getBroker(brokerId);
    return registration != null && registration.epoch() > brokerEpoch;
  }

  /** Whether the latest registration of broker {@code brokerId} is a stock broker's. */
  public boolean isStockBroker(int brokerId) {
    Broker registration = image.getBroker(brokerId);
    return registration != null && !IncarnationIds.isFromTowline(registration.incarnationId());
  }

  /** Returns this broker's directories that are to receive no further replicas. */
  public List<Uuid> getCordonedDirectoryIds() {
    Broker registration = image.getBroker(id);
    return registration == null || registration.cordonedLogDirs() == null
        ? List.of()
        : registration.cordonedLogDirs();
  }

  /**
   * Returns a count that grows before any replica of this broker first acts as leader in an epoch.
   */
  public long getElectionCount() {
    return electionCount.get();
  }

  void recordElection() {
    electionCount.incrementAndGet();
  }

  public DeferredBatches getDeferredBatches() {
    return deferredBatches;
  }

  public DiskExecutor getDiskExecutor() {
    return diskExecutor;
  }

  /**
   * Returns the size of a partition's transaction state above which it refuses new transactions.
   */
  public long getMaxTransactionBytes() {
    return maxTransactionBytes;
  }

  void setMaxTransactionBytes(long sizeBytes) {
    maxTransactionBytes = sizeBytes;
  }

  public boolean isStopping() {
    return isStopping;
  }

  void markStopping() {
    isStopping = true;
  }

  /** Notes that the controller may replace this broker as a leader, although it has a lease. */
  public void expectElections(ExpectedElections elections) {
    expectedElections = elections;
  }

  /** Whether that applies to the replica of {@code partitionId}, which is in {@code store}. */
  public boolean expectsElection(PartitionId partitionId, LogStore store) {
    ExpectedElections elections = expectedElections;
    return isHandingOver
        || (elections != null
            && scheduler.getNowMs() < elections.endMs()
            && elections.includesReplica(image, id, partitionId, store));
  }

  /** Sets whether the metadata that the replicas have applied asks this broker to hand over. */
  public void setHandingOver(boolean isRequested) {
    isHandingOver = isRequested;
  }

  public long getEpoch() {
    return epoch;
  }

  public void setEpoch(long epoch) {
    this.epoch = epoch;
  }

  public MetadataImage getImage() {
    return image;
  }

  public void setImage(MetadataImage image) {
    this.image = image;
  }
}
