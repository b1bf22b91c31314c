package io.towline.simulator.cluster;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.Partition;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.EpochCache;
import io.towline.storage.log.PartitionLog;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the unclean election that a partition awaits if either of two diverged tails may be
 * committed. It leaves any other leaderless partition offline, and the checks of its records stay
 * in force.
 */
final class DivergenceOperator {
  private static final int INTERVAL_MS = 30_000;

  /** The {@code epochs} are those that have a record. */
  record LogSummary(EpochCache epochs, long highWatermark, long endOffset) {
    private long findCommonEnd(LogSummary other) {
      long offset = 0;
      while (offset < Math.min(endOffset, other.endOffset)
          && epochs.getEpochAt(offset) == other.epochs.getEpochAt(offset)) {
        offset++;
      }
      return offset;
    }

    /** One disk may have lost records, so at most one complete log lacks a committed record. */
    private boolean mayHaveCommitted(long offset, List<LogSummary> completeLogs) {
      return offset < endOffset
          && completeLogs.stream().filter(log -> findCommonEnd(log) <= offset).count() < 2;
    }
  }

  private DivergenceOperator() {}

  static void start(SimulatedCluster cluster) {
    cluster
        .getScheduler()
        .scheduleMs(
            INTERVAL_MS,
            () -> {
              QuorumNode controller = cluster.getQuorum().findLeader();
              for (PartitionEntry entry :
                  cluster
                      .getHistory()
                      .getLatestImage()
                      .getPartitions(PartitionCondition.LEADERLESS)) {
                if (controller != null && needsOperator(cluster, entry)) {
                  cluster.getScheduler().countEvent("unclean election between diverged logs");
                  var topic =
                      new ElectLeadersRequest.Topic(
                          entry.topic().name(), new int[] {entry.index()});
                  cluster.sendRequest(
                      controller, new ElectLeadersRequest((byte) 1, List.of(topic), 0), _ -> {});
                }
              }
              start(cluster);
            });
  }

  private static boolean needsOperator(SimulatedCluster cluster, PartitionEntry entry) {
    var logs = new HashMap<Integer, LogSummary>();
    for (int brokerId : entry.partition().replicas()) {
      PartitionReplica replica =
          cluster.findReplica(brokerId, new PartitionId(entry.topic().id(), entry.index()));
      if (replica == null) {
        return false;
      }
      PartitionLog log = replica.getLog();
      logs.put(
          brokerId,
          new LogSummary(
              log.getEpochs().truncateFromEnd(log.getEndOffset()),
              log.getHighWatermark(),
              log.getEndOffset()));
    }
    return isUndecidable(entry.partition(), logs);
  }

  /**
   * Returns whether two of {@code logsByBrokerId} diverge, and neither the logs nor {@code
   * partition} prove that one of the two tails is uncommitted. It shares no code with the
   * controller's ranking, whose omissions it must detect.
   */
  static boolean isUndecidable(Partition partition, Map<Integer, LogSummary> logsByBrokerId) {
    Collection<LogSummary> logs = logsByBrokerId.values();
    // An eligible replica has every commit, and no commit diverges from a log that reaches the
    // last epoch that could commit.
    int lastCommitEpoch = partition.leaderEpoch() - 1 - partition.countBlockedEpochs();
    if (partition.elr().length > 0
        || logs.stream().anyMatch(log -> log.epochs.getLastEpoch() >= lastCommitEpoch)) {
      return false;
    }
    long highWatermark = logs.stream().mapToLong(LogSummary::highWatermark).max().orElseThrow();
    List<LogSummary> completeLogs =
        Arrays.stream(partition.getDistinctLastKnownElr()).mapToObj(logsByBrokerId::get).toList();
    for (LogSummary first : logs) {
      for (LogSummary second : logs) {
        long offset = first.findCommonEnd(second);
        if (offset >= highWatermark
            && first.mayHaveCommitted(offset, completeLogs)
            && second.mayHaveCommitted(offset, completeLogs)) {
          return true;
        }
      }
    }
    return false;
  }
}
