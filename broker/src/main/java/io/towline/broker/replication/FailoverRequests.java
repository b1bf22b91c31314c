package io.towline.broker.replication;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import io.towline.broker.partition.LocalBroker;
import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.leader.IsrProposal;
import io.towline.config.resource.BoundedMap;
import io.towline.node.ControllerChannel;
import io.towline.protocol.extension.ReservedValues;
import io.towline.protocol.message.cluster.AlterPartitionResponse;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Names the followed partitions with recent records to a controller that is replacing many failed
 * leaders, so that it elects for those first. Thread-safe. See
 * journal/decisions/controller/zone-failure-order.md.
 */
final class FailoverRequests {
  /** A partition's records are reported to {@link #recordActivity} at most this often. */
  static final long ACTIVITY_INTERVAL_MS = 1_000;

  private static final Logger LOG = LoggerFactory.getLogger(FailoverRequests.class);
  private static final int MAX_ACTIVE_PARTITION_COUNT = 1_000;
  private static final long MAX_ACTIVITY_AGE_MS = 60_000;

  /** A leader that has responded more recently is alive. */
  private static final long MIN_SILENCE_MS = 200;

  private static final long ROUND_INTERVAL_MS = 200;

  /** The controller may find a leader to have failed only after the first request. */
  private static final long REPEAT_INTERVAL_MS = 1_000;

  /** Bounds a round of all brokers together, whose records are neither paced nor in topic order. */
  private static final int MAX_CLUSTER_REQUEST_COUNT = 10_000;

  private static final long NEVER_MS = Long.MIN_VALUE / 2;

  /** A partition with recent records, and the request for its failover. */
  private static final class ActivePartition implements AlterPartitionSender.Pending {
    final FollowedPartition partition;
    final LongSupplier lastResponseMs;
    final long activityMs;
    long requestMs = NEVER_MS;

    ActivePartition(FollowedPartition partition, LongSupplier lastResponseMs, long activityMs) {
      this.partition = partition;
      this.lastResponseMs = lastResponseMs;
      this.activityMs = activityMs;
    }

    @Override
    public PartitionId partitionId() {
      return partition.getId();
    }

    @Override
    public IsrProposal proposal() {
      return new IsrProposal(
          partition.leaderEpoch,
          ReservedValues.FAILOVER_PARTITION_EPOCH,
          List.of(),
          /* isUrgent= */ true);
    }

    @Override
    public boolean isPending() {
      return !partition.isRemoved;
    }

    // The result arrives through the metadata log.

    @Override
    public void recordUnanswered() {}

    @Override
    public void complete(AlterPartitionResponse.Partition result) {}
  }

  private final LocalBroker broker;
  private final AlterPartitionSender sender;

  /** The most recently active partition is last. */
  @GuardedBy("this")
  private final BoundedMap<FollowedPartition, ActivePartition> partitions =
      new BoundedMap<>(MAX_ACTIVE_PARTITION_COUNT);

  @GuardedBy("this")
  private long nextRoundMs = NEVER_MS;

  /** A leader that has responded since the first round of this failure has not failed in it. */
  @GuardedBy("this")
  private long firstRoundMs;

  FailoverRequests(LocalBroker broker, ControllerChannel controller) {
    this.broker = broker;
    sender =
        new AlterPartitionSender(
            broker.getId(), broker::getEpoch, broker.getScheduler(), controller);
  }

  /** Notes that {@code partition} has got records. Any thread may call {@code lastResponseMs}. */
  synchronized void recordActivity(
      FollowedPartition partition, LongSupplier lastResponseMs, long nowMs) {
    partitions.putAndEvict(partition, new ActivePartition(partition, lastResponseMs, nowMs));
  }

  /** Drops the reference to a removed {@code partition}, and so to its log and producer state. */
  synchronized void removePartition(FollowedPartition partition) {
    partitions.remove(partition);
  }

  /** Requests the failover of the most recently active partitions whose leader may be silent. */
  synchronized void requestFailovers() {
    long nowMs = broker.getScheduler().getNowMs();
    if (nowMs < nextRoundMs) {
      return;
    }
    if (nowMs - nextRoundMs > REPEAT_INTERVAL_MS) {
      firstRoundMs = nowMs;
    }
    // A live leader also omits responses while it has no records.
    long maxResponseMs = Math.min(firstRoundMs, nowMs - MIN_SILENCE_MS);
    nextRoundMs = nowMs + ROUND_INTERVAL_MS;
    partitions
        .getValues()
        .removeIf(active -> !active.isPending() || nowMs - active.activityMs > MAX_ACTIVITY_AGE_MS);
    int brokerCount = Math.max(1, broker.getImage().cluster().brokers().size());
    List<ActivePartition> requested =
        partitions.getValues().reversed().stream()
            .filter(active ->
                active.lastResponseMs.getAsLong() <= maxResponseMs
                    && nowMs - active.requestMs >= REPEAT_INTERVAL_MS)
            .limit(Math.ceilDiv(MAX_CLUSTER_REQUEST_COUNT, brokerCount))
            .toList();
    if (!requested.isEmpty()) {
      LOG.info("Asking the controller to handle {} active partitions first", requested.size());
    }
    for (ActivePartition active : requested) {
      active.requestMs = nowMs;
      sender.submit(active);
    }
  }
}
