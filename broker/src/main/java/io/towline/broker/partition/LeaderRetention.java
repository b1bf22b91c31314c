package io.towline.broker.partition;

import io.towline.storage.log.LogPolicy;
import io.towline.storage.log.PartitionLog;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes expired records only on a confirmed leader with a lease. Followers adopt its start
 * offset. Any replica's start offset spreads once it leads, so one with outdated settings or a fast
 * clock must not raise its own. Compaction needs the lease too, in either role.
 */
public final class LeaderRetention {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderRetention.class);

  private LeaderRetention() {}

  /** Applies this rule to {@code log}, before it becomes a replica's log. */
  public static void attachLog(Replicas replicas, PartitionLog log) {
    log.setPolicyCheck(() -> hasLease(replicas.getBroker()));
    log.setExpiryHandler((policy, startOffset) -> {
      PartitionReplica replica =
          replicas.find(new PartitionId(log.getTopicId(), log.getPartition()));
      if (replica != null && replica.isLeader() && hasLease(replicas.getBroker())) {
        replicas
            .getConfirmer()
            .confirm(
                Set.of(replica),
                replicas.getBroker().getDiskExecutor(),
                confirmed -> deleteRecords(replica, confirmed, policy, startOffset));
      }
    });
  }

  private static boolean hasLease(LocalBroker broker) {
    return broker.getLease().isValid(broker.getScheduler().getNowMs());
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
