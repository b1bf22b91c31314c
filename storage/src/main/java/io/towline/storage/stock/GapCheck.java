package io.towline.storage.stock;

import io.towline.storage.EpochCache;
import io.towline.storage.batch.OpenTransactions;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.StockIndexes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;

/**
 * Decides whether compaction or retention explains every offset that a stock log lacks. Stock
 * serves a log with any gap, and so does a converted one, so another gap needs an operator's
 * decision. See journal/decisions/storage/conversion-gaps.md.
 */
final class GapCheck {
  /** An operator creates this file in a partition directory to accept the gaps of that log. */
  static final String ACCEPTANCE_FILE_NAME = "towline-accept-gaps";

  private static final String REFETCH_REMEDY =
      "If another replica is in sync, move that directory out of log.dirs while the broker is stopped";

  private final StockPartition partition;
  private final boolean isCompacted;
  private final long startOffset;
  private final long compactedOffset;
  private final long recoveryPoint;
  private final boolean isAccepted;
  private final NavigableMap<Long, Path> segments;
  private final NavigableMap<Long, Path> deletedSegments;
  private final NavigableSet<Long> orphanIndexOffsets;
  private final OpenTransactions transactions = new OpenTransactions();

  /** {@code transactions} describes the segments below this offset. */
  private long scannedOffset;

  /**
   * Lists the files of {@code partition}. The offsets are those of stock's checkpoint files.
   *
   * @param isCompacted whether the topic's {@code cleanup.policy} includes {@code compact}
   * @param compactedOffset stock has compacted the log below this offset
   * @param recoveryPoint stock has synced the log below this offset
   */
  GapCheck(
      StockPartition partition,
      boolean isCompacted,
      long startOffset,
      long compactedOffset,
      long recoveryPoint)
      throws IOException {
    this.partition = partition;
    this.isCompacted = isCompacted;
    this.startOffset = startOffset;
    this.compactedOffset = compactedOffset;
    this.recoveryPoint = recoveryPoint;
    isAccepted = partition.disk().exists(partition.directory().resolve(ACCEPTANCE_FILE_NAME));
    orphanIndexOffsets = partition.listFiles(".index").navigableKeySet();
    segments = partition.listFiles(".log.swap");
    segments.putAll(partition.listFiles(".log"));
    deletedSegments = partition.listFiles(".log.deleted");
    orphanIndexOffsets.removeAll(segments.keySet());
    // Stock renames a segment before its indexes.
    orphanIndexOffsets.removeAll(deletedSegments.keySet());
  }

  /**
   * Describes the first gap that prevents a conversion, and its remedy.
   *
   * @param checksStart whether the first segment must start where {@code leader-epoch-checkpoint}
   *     does
   */
  Optional<String> findGap(boolean checksStart) throws IOException {
    if (segments.isEmpty()) {
      return Optional.empty();
    }
    Optional<String> finding = checksStart && !isAccepted ? checkStart() : Optional.empty();
    long endOffset = 0;
    for (var segment : segments.headMap(segments.lastKey()).entrySet()) {
      long nextOffset = segments.tailMap(segment.getKey(), false).firstKey();
      if (finding.isEmpty() && nextOffset > startOffset) {
        endOffset = Math.max(endOffset, readEndOffset(segment.getKey(), segment.getValue()));
        if (endOffset < nextOffset) {
          finding = checkGap(getSegment(segment.getKey()), endOffset, nextOffset);
        }
      }
    }
    return finding;
  }

  /** Stock checkpoints only a start offset inside a segment. Its leader epochs have any other. */
  private Optional<String> checkStart() throws IOException {
    long firstOffset = segments.firstKey();
    if (firstOffset <= startOffset) {
      return Optional.empty();
    }
    List<EpochCache.Entry> epochs = partition.readEpochs().entries();
    if (epochs.isEmpty()) {
      boolean isEmpty =
          readEndOffset(segments.lastKey(), segments.lastEntry().getValue()) == firstOffset;
      return isEmpty
          ? Optional.empty()
          : describeGap(
              startOffset, firstOffset, "no leader-epoch-checkpoint shows where the log started");
    }
    long expectedOffset = Math.max(startOffset, epochs.getFirst().startOffset());
    return expectedOffset >= firstOffset || isExpired(expectedOffset, firstOffset)
        ? Optional.empty()
        : describeGap(expectedOffset, firstOffset, "leader-epoch-checkpoint includes them");
  }

  /**
   * Returns whether retention has renamed the segments of a range of offsets. A shutdown or a crash
   * can precede its update of the leader epochs. Compaction gives its input the same names.
   */
  private boolean isExpired(long baseOffset, long endOffset) throws IOException {
    var last = deletedSegments.lowerEntry(endOffset);
    return !isCompacted
        && compactedOffset <= baseOffset
        && last != null
        && partition.readEndOffset(last.getKey(), last.getValue()) == endOffset;
  }

  private Optional<String> checkGap(Segment previous, long baseOffset, long endOffset)
      throws IOException {
    String reason;
    if (!orphanIndexOffsets.subSet(baseOffset, endOffset).isEmpty()) {
      reason = "the index of a missing segment starts among them";
    } else if (endOffset <= compactedOffset) {
      return Optional.empty();
    } else if (!isCompacted) {
      reason = "the topic's cleanup.policy does not include compact";
    } else if (endOffset > recoveryPoint
        // Stock syncs the output of a compaction before it renames the input.
        && deletedSegments.subMap(previous.getBaseOffset(), endOffset).isEmpty()
        && !isComplete(previous, baseOffset, endOffset)) {
      reason =
          "stock crashed, and its time index or producer snapshot does not confirm the end of the segment before them";
    } else {
      return Optional.empty();
    }
    if (mayEndTransaction(baseOffset, endOffset)) {
      return Optional.of(
          ("%s lacks offsets %d to %d, which may have held the outcome of a transaction. %s."
                  + " Otherwise run stock until the records below offset=%d are deleted")
              .formatted(
                  partition.directory(), baseOffset, endOffset - 1, REFETCH_REMEDY, endOffset));
    }
    return isAccepted ? Optional.empty() : describeGap(baseOffset, endOffset, reason);
  }

  /**
   * Returns whether the files that stock wrote when it rolled {@code segment} show no later batch.
   */
  private boolean isComplete(Segment segment, long endOffset, long nextOffset) throws IOException {
    var timestamps = new LongSummaryStatistics();
    partition.forEachValidBatch(
        segment.getBaseOffset(),
        segment.getPath(),
        batch -> timestamps.accept(batch.maxTimestamp()));
    // Stock rolls a segment only after an append, and a power loss can empty its indexes too.
    return timestamps.getCount() > 0
        && StockIndexes.matchesTimeIndex(partition.disk(), segment, timestamps.getMax())
        && readProducers(nextOffset)
            .filter(producers ->
                producers.stream().allMatch(producer -> producer.lastOffset() < endOffset))
            .isPresent()
        && !mayEndTransaction(endOffset, nextOffset);
  }

  /** Returns whether a transaction is open before a gap, and not known to be open after it. */
  private boolean mayEndTransaction(long baseOffset, long endOffset) throws IOException {
    for (var segment : segments.subMap(scannedOffset, endOffset).entrySet()) {
      // The output of an interrupted compaction still has the suffix .swap.
      partition.forEachValidBatch(
          segment.getKey(),
          segment.getValue(),
          batch -> {
            if (batch.endOffset() > startOffset) {
              transactions.addBatch(batch);
            }
          });
    }
    scannedOffset = endOffset;
    List<Long> continuingIds =
        readProducers(endOffset).orElse(List.of()).stream()
            .filter(producer ->
                producer.transactionStartOffset() >= 0
                    && producer.transactionStartOffset() < baseOffset)
            .map(StockProducers.Producer::id)
            .toList();
    return transactions.listTransactions().stream()
        .anyMatch(transaction -> !continuingIds.contains(transaction.producerId()));
  }

  private Optional<List<StockProducers.Producer>> readProducers(long offset) throws IOException {
    Path path = getSegment(offset).getSibling(".snapshot");
    return partition.disk().exists(path)
        ? StockProducers.encode(partition.disk().readAll(path), new byte[0])
            .flatMap(StockProducers::decode)
            .map(StockProducers::listProducers)
        : Optional.empty();
  }

  private long readEndOffset(long baseOffset, Path path) throws IOException {
    Segment segment = getSegment(baseOffset);
    return path.equals(segment.getPath())
        ? StockIndexes.readEndOffset(partition.disk(), segment)
        : partition.readEndOffset(baseOffset, path);
  }

  private Segment getSegment(long baseOffset) {
    return new Segment(partition.directory(), baseOffset);
  }

  private Optional<String> describeGap(long baseOffset, long endOffset, String reason) {
    return Optional.of(
        "%s lacks offsets %d to %d, and %s. %s. To serve the remaining records as stock does, create the file %s in it"
            .formatted(
                partition.directory(),
                baseOffset,
                endOffset - 1,
                reason,
                REFETCH_REMEDY,
                ACCEPTANCE_FILE_NAME));
  }
}
