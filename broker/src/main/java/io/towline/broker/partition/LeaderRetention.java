package io.towline.broker.partition;

import io.towline.network.Futures;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes expired records only on a confirmed leader with a lease and current metadata. Followers
 * adopt its start offset. Any replica's start offset spreads once it leads, so one with outdated
 * settings or a fast clock must not raise its own. Compaction needs the lease and current metadata
 * too, in either role.
 */
public final class LeaderRetention {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderRetention.class);

  /** Bounds the time for which the check delays a store's shutdown. */
  private static final long COMPACTION_CHECK_TIMEOUT_MS = 2_000;

  private LeaderRetention() {}

  /** Applies this rule to {@code log}, before it becomes a replica's log. */
  public static void attachLog(Replicas replicas, PartitionLog log) {
    LocalBroker broker = replicas.getBroker();
    log.setLeaseCheck(() -> hasLease(broker));
    log.setPolicyCheck(() ->
        confirmPolicy(broker, log)
            .completeOnTimeout(false, COMPACTION_CHECK_TIMEOUT_MS, TimeUnit.MILLISECONDS)
            .join());
    log.setExpiryHandler((policy, startOffset) -> {
      PartitionReplica replica =
          replicas.find(new PartitionId(log.getTopicId(), log.getPartition()));
      if (replica != null && replica.isLeader()) {
        Futures.handleResult(
            confirmPolicy(broker, log),
            (isCurrent, _) -> {
              if (Boolean.TRUE.equals(isCurrent)) {
                replicas
                    .getConfirmer()
                    .confirm(
                        Set.of(replica),
                        broker.getDiskExecutor(),
                        confirmed -> deleteRecords(replica, confirmed, policy, startOffset));
              }
            });
      }
    });
  }

  private static boolean hasLease(LocalBroker broker) {
    return broker.getLease().isValid(broker.getScheduler().getNowMs());
  }

  /** Returns whether {@code log} has every change of its policy that was committed at this call. */
  private static CompletableFuture<Boolean> confirmPolicy(LocalBroker broker, PartitionLog log) {
    if (!hasLease(broker)) {
      return CompletableFuture.completedFuture(false);
    }
    return broker
        .confirmMetadata()
        .thenApply(isCurrent -> {
          if (!isCurrent) {
            LOG.warn(
                "Postponing retention and compaction of {}: the broker's metadata lags, or its DescribeQuorum request failed",
                log.getDirectory());
          }
          return isCurrent;
        });
  }

  private static void deleteRecords(
      PartitionReplica replica, ConfirmedLeaders confirmed, LogPolicy policy, long startOffset) {
    synchronized (replica) {
      PartitionLog log = replica.getLog();
      if (replica.isLeader()
          && confirmed.contains(replica, replica.getLeaderEpoch())
          && log.getPolicy().equals(policy)
          && startOffset > log.getStartOffset()
          && startOffset <= log.getHighWatermark()) {
        LOG.info(
            "Retention deletes offsets {} to {} of {}",
            log.getStartOffset(),
            startOffset,
            log.getDirectory());
        replica.deleteRecords(startOffset);
      }
    }
  }
}
