package io.towline.broker.share;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.storage.EpochCache;
import io.towline.storage.log.PartitionLog;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Detects a share partition's position in records that an unclean election or a lost disk has
 * removed. The log gives their offsets to new records, which the group would skip.
 */
final class FormerLogs {
  private final int brokerId;

  /** The latest unclean election of each local replica's partition, since this broker's start. */
  private final Map<PartitionId, Integer> uncleanEpochs = new ConcurrentHashMap<>();

  /** Belongs to the caller of {@link #handleMetadata}. */
  private MetadataImage previousImage = MetadataImage.EMPTY;

  FormerLogs(int brokerId) {
    this.brokerId = brokerId;
  }

  /** Takes every image in order. */
  void handleMetadata(MetadataImage image) {
    new MetadataChanges(previousImage, image)
        .visitReplicas(
            brokerId,
            (topic, index, previous, current) -> {
              var id = new PartitionId(topic.id(), index);
              if (current == null || !current.hasReplica(brokerId)) {
                uncleanEpochs.remove(id);
              } else if (current.leaderRecoveryState() == Partition.RECOVERING
                  && current.hasLeader()
                  && (previous == null || previous.leader() != current.leader())) {
                uncleanEpochs.put(id, current.leaderEpoch());
              }
            });
    previousImage = image;
  }

  /**
   * Returns the offset below which a stored state is still valid, if it describes lost records.
   *
   * <p>The log's epochs alone prove no loss: a leader keeps {@code storedEpoch} while it continues
   * in later epochs, and a stock share coordinator stores 0 at a reset.
   *
   * @param endOffset the offset after the last one that the state describes
   * @param storedEpoch the epoch in which a leader last loaded the state, or -1
   */
  OptionalLong findValidEndOffset(
      PartitionReplica replica, int leaderEpoch, long endOffset, int storedEpoch) {
    PartitionLog log = replica.getLog();
    int uncleanEpoch = uncleanEpochs.getOrDefault(replica.getId(), EpochCache.NO_EPOCH);
    boolean precedesElection = storedEpoch >= 0 && storedEpoch < uncleanEpoch;
    if (endOffset
        <= (precedesElection ? findEpochEnd(log, uncleanEpoch - 1) : log.getEndOffset())) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        storedEpoch >= 0 && storedEpoch < leaderEpoch
            ? findEpochEnd(log, storedEpoch)
            : log.getLogStartOffset());
  }

  private static long findEpochEnd(PartitionLog log, int epoch) {
    long endOffset = log.getEndOffset();
    return log.getEpochHistory()
        .findEnd(epoch, endOffset)
        .map(EpochCache.EpochEnd::endOffset)
        .orElse(endOffset);
  }
}
