package io.towline.broker.share;

import io.towline.broker.partition.PartitionId;
import io.towline.broker.partition.PartitionReplica;
import io.towline.metadata.MetadataChanges;
import io.towline.metadata.MetadataImage;
import io.towline.metadata.Partition;
import io.towline.protocol.extension.ShareLogEpochs;
import io.towline.storage.EpochCache;
import io.towline.storage.log.PartitionLog;
import java.util.Collections;
import java.util.List;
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
   * <p>Without {@code logEpochs}, a loss needs other evidence: an offset beyond the log's end, or
   * beyond the start of an unclean epoch after {@code storedEpoch}. The log's epochs alone are
   * none, since a stock leader keeps {@code storedEpoch} while it continues in later epochs. The
   * valid records end with {@code storedEpoch}, since this broker may have missed an earlier
   * election.
   *
   * @param endOffset the offset after the last one that the state describes
   * @param storedEpoch the leader epoch of the state's latest read or reset, or -1 if unknown
   */
  OptionalLong findValidEndOffset(
      PartitionReplica replica, long endOffset, int storedEpoch, ShareLogEpochs logEpochs) {
    PartitionLog log = replica.getLog();
    if (logEpochs.coversOffsetsBelow(endOffset)) {
      // A difference among records that this log has deleted leaves nothing to deliver.
      long commonEndOffset =
          Math.max(
              log.getLogStartOffset(),
              findCommonEnd(log.getEpochHistory(), log.getEndOffset(), logEpochs));
      return endOffset > commonEndOffset ? OptionalLong.of(commonEndOffset) : OptionalLong.empty();
    }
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

  /**
   * Returns the latest epochs of the records below {@code endOffset}. If all of those are deleted,
   * the first epoch of {@code history}, which is not empty, is an upper bound of theirs.
   */
  static ShareLogEpochs describeEpochs(EpochCache history, long endOffset) {
    List<EpochCache.Entry> entries = history.truncateFromEnd(endOffset).entries();
    if (entries.isEmpty() && endOffset > 0) {
      entries = List.of(new EpochCache.Entry(history.entries().getFirst().epoch(), endOffset));
    }
    return new ShareLogEpochs(
        entries.stream()
            .skip(Math.max(0, entries.size() - ShareLogEpochs.MAX_EPOCH_COUNT))
            .map(entry -> new ShareLogEpochs.EpochStart(entry.epoch(), entry.startOffset()))
            .toList(),
        endOffset);
  }

  /**
   * Returns the offset up to which a log equals the one of {@code stored}. Two logs that have a
   * record of one epoch at one offset are equal up to it.
   */
  static long findCommonEnd(EpochCache history, long logEndOffset, ShareLogEpochs stored) {
    long commonEndOffset = Math.min(stored.endOffset(), logEndOffset);
    for (ShareLogEpochs.EpochStart start : stored.starts().reversed()) {
      EpochCache.EpochEnd end =
          history
              .findEnd(start.epoch(), logEndOffset)
              .orElse(new EpochCache.EpochEnd(start.epoch(), logEndOffset));
      commonEndOffset = Math.min(commonEndOffset, end.endOffset());
      if (end.epoch() == start.epoch()) {
        break;
      }
      commonEndOffset = Math.min(commonEndOffset, start.startOffset());
    }
    return commonEndOffset;
  }

  private static long findEpochEnd(PartitionLog log, int epoch) {
    long endOffset = log.getEndOffset();
    return log.getEpochHistory()
        .findEnd(epoch, endOffset)
        .map(EpochCache.EpochEnd::endOffset)
        .orElse(endOffset);
  }
}
