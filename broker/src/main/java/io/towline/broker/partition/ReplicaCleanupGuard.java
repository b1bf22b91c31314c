package io.towline.broker.partition;

import io.towline.broker.partition.leader.ConfirmedLeaders;
import io.towline.network.Futures;
import io.towline.storage.compaction.CleanupGuard;
import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets retention and compaction remove records only from a replica that has accepted its role, on a
 * broker with a lease and current metadata.
 *
 * <p>Retention also needs a confirmed leader, and followers adopt its start offset. Any replica's
 * start offset spreads once it leads, so one with outdated settings or a fast clock must not raise
 * its own.
 */
public final class ReplicaCleanupGuard implements CleanupGuard {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaCleanupGuard.class);

  private final Replicas replicas;
  private final LocalBroker broker;

  public ReplicaCleanupGuard(Replicas replicas) {
    this.replicas = replicas;
    broker = replicas.getBroker();
  }

  @Override
  public boolean allowsCleanup(PartitionLog log) {
    PartitionReplica replica = findReplica(log);
    if (replica == null || !broker.getLease().isValid(broker.getScheduler().getNowMs())) {
      return false;
    }
    synchronized (replica) {
      // A log with a later epoch than its role proves that the quorum has lost metadata, which may
      // include a change of the policy.
      return replica.getLog().equals(log)
          && replica.getLeaderEpoch() >= Math.max(0, log.getEpochs().getLastEpoch());
    }
  }

  /** Compaction cannot change remote segments, so a value there would outlive its tombstone. */
  @Override
  public boolean allowsCompaction(PartitionLog log) {
    PartitionReplica replica = findReplica(log);
    return replica != null
        && !replica.getPolicy().tiered().isEnabled()
        && log.getLogStartOffset() >= log.getStartOffset()
        && allowsCleanup(log);
  }

  @Override
  public CompletableFuture<Boolean> confirmPolicies() {
    return broker
        .confirmMetadata()
        .thenApply(isCurrent -> {
          if (!isCurrent) {
            LOG.warn(
                "Postponing retention and compaction: the broker's metadata lags, or the active controller has not confirmed it");
          }
          return isCurrent;
        });
  }

  @Override
  public LongUnaryOperator createExpiryClock(long wallClockMs, long retentionMs) {
    return timestampMs ->
        Math.min(wallClockMs, broker.getRemoteClocks().getExpiryTimeMs(retentionMs, timestampMs));
  }

  @Override
  public void expireRecords(PartitionLog log, LogPolicy policy, long startOffset) {
    PartitionReplica replica = findReplica(log);
    if (replica == null || !replica.isLeader()) {
      return;
    }
    Futures.handleResult(
        confirmPolicies(),
        (isCurrent, _) -> {
          if (Boolean.TRUE.equals(isCurrent)) {
            replicas
                .getConfirmer()
                .confirm(
                    Set.of(replica),
                    broker.getDiskExecutor().getExecutor(replica.getStore()),
                    confirmed -> deleteRecords(replica, confirmed, policy, startOffset));
          }
        });
  }

  private @Nullable PartitionReplica findReplica(PartitionLog log) {
    return replicas.find(new PartitionId(log.getTopicId(), log.getPartition()));
  }

  private static void deleteRecords(
      PartitionReplica replica, ConfirmedLeaders confirmed, LogPolicy policy, long startOffset) {
    synchronized (replica) {
      PartitionLog log = replica.getLog();
      if (replica.isLeader()
          && confirmed.contains(replica, replica.getLeaderEpoch())
          && log.getPolicy().equals(policy)
          && startOffset > log.getLogStartOffset()
          && startOffset <= log.getHighWatermark()) {
        LOG.info(
            "Retention deletes offsets {} to {} of {}",
            log.getLogStartOffset(),
            startOffset,
            log.getDirectory());
        replica.expireRecords(startOffset);
      }
    }
  }
}
