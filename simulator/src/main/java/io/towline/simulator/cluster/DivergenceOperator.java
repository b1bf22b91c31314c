package io.towline.simulator.cluster;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.PartitionCondition;
import io.towline.metadata.PartitionEntry;
import io.towline.protocol.message.topic.ElectLeadersRequest;
import io.towline.protocol.record.RecordBatch;
import io.towline.simulator.quorum.QuorumNode;
import io.towline.storage.log.PartitionLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/**
 * Runs the unclean election that a partition awaits if its logs diverge above every high watermark.
 * It leaves any other leaderless partition offline, and the checks of its records stay in force.
 */
final class DivergenceOperator {
  private static final int INTERVAL_MS = 30_000;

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
                if (controller != null && hasDivergedTails(cluster, entry)) {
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

  private static boolean hasDivergedTails(SimulatedCluster cluster, PartitionEntry entry) {
    var logs = new ArrayList<PartitionLog>();
    long highWatermark = 0;
    long endOffset = 0;
    for (int brokerId : entry.partition().replicas()) {
      PartitionReplica replica =
          cluster.findReplica(brokerId, new PartitionId(entry.topic().id(), entry.index()));
      if (replica == null) {
        return false;
      }
      logs.add(replica.getLog());
      highWatermark = Math.max(highWatermark, replica.getLog().getHighWatermark());
      endOffset = Math.max(endOffset, replica.getLog().getEndOffset());
    }
    for (long offset = highWatermark; offset < endOffset; offset++) {
      var epochs = new HashSet<Integer>();
      for (PartitionLog log : logs) {
        if (offset >= log.getStartOffset() && offset < log.getEndOffset()) {
          epochs.add(readEpoch(log, offset));
        }
      }
      if (epochs.size() > 1) {
        return true;
      }
    }
    return false;
  }

  private static int readEpoch(PartitionLog log, long offset) {
    try {
      return RecordBatch.split(log.read(offset, log.getEndOffset(), 1, true))
          .getFirst()
          .leaderEpoch();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
