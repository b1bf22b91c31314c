package io.towline.broker.share;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.storage.EpochCache;
import io.towline.storage.log.PartitionLog;
import java.util.Collections;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;

/**
 * Detects a share partition's position in records that an unclean election or a lost disk has
 * removed. The log gives their offsets to new records, which the group would skip.
 */
final class FormerLogs {
  private final int brokerId;

  /** The unclean elections of each local replica's partition, since this broker's start. */
  private final Map<PartitionId, NavigableSet<Integer>> uncleanEpochs = new ConcurrentHashMap<>();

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
                uncleanEpochs
                    .computeIfAbsent(id, _ -> new ConcurrentSkipListSet<>())
                    .add(current.leaderEpoch());
              }
            });
    previousImage = image;
  }

  /**
   * Returns the offset below which a stored state is still valid, if it describes lost records.
   *
   * <p>A loss needs evidence: an offset beyond the log's end, or beyond the start of an unclean
   * epoch after {@code storedEpoch}. The log's epochs alone are none, since a stock leader keeps
   * {@code storedEpoch} while it continues in later epochs. The valid records end with {@code
   * storedEpoch}, since this broker may have missed an earlier election.
   *
   * @param endOffset the offset after the last one that the state describes
   * @param storedEpoch the leader epoch of the state's latest read or reset, or -1 if unknown
   */
  OptionalLong findValidEndOffset(PartitionReplica replica, long endOffset, int storedEpoch) {
    PartitionLog log = replica.getLog();
    Integer uncleanEpoch =
        uncleanEpochs
            .getOrDefault(replica.getId(), Collections.emptyNavigableSet())
            .higher(storedEpoch);
    long logEndOffset = log.getEndOffset();
    long electionOffset = uncleanEpoch == null ? logEndOffset : findEpochEnd(log, uncleanEpoch - 1);
    if (storedEpoch < 0) {
      return endOffset > logEndOffset ? OptionalLong.of(electionOffset) : OptionalLong.empty();
    }
    return endOffset > electionOffset
        ? OptionalLong.of(findEpochEnd(log, storedEpoch))
        : OptionalLong.empty();
  }

  private static long findEpochEnd(PartitionLog log, int epoch) {
    long endOffset = log.getEndOffset();
    return log.getEpochHistory()
        .findEnd(epoch, endOffset)
        .map(EpochCache.EpochEnd::endOffset)
        .orElse(endOffset);
  }
}
