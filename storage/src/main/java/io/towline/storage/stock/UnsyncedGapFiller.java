package io.towline.storage.stock;

import static java.util.stream.Collectors.toSet;

import io.towline.storage.batch.OpenTransactions;
import io.towline.storage.disk.Disk;
import io.towline.storage.recovery.MissingSegments;
import io.towline.storage.segment.FillerSegments;
import io.towline.storage.segment.Segment;
import io.towline.storage.segment.StockIndexes;
import io.towline.storage.segment.UnsyncedGap;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the gaps above stock's recovery point for which its files show no lost batch. A copy of a
 * compacted log has such gaps. So has a log that lost a tail without a producer id or a later
 * timestamp, which is why the first is recorded as an {@link UnsyncedGap}.
 */
final class UnsyncedGapFiller {
  private static final Logger LOG = LoggerFactory.getLogger(UnsyncedGapFiller.class);

  private final StockPartition partition;
  private final OpenTransactions transactions = new OpenTransactions();

  /** {@code transactions} describes the segments below this offset. */
  private long scannedOffset;

  private boolean isRecorded;

  UnsyncedGapFiller(StockPartition partition) {
    this.partition = partition;
  }

  /** Fills the offsets from {@code segments} to {@code endOffset}, or returns null after a loss. */
  @Nullable Segment fillGap(List<Segment> segments, long endOffset, LongToIntFunction epochs)
      throws IOException {
    Segment previous = segments.getLast();
    if (previous.getSizeBytes() == 0
        || new MissingSegments(partition.disk(), partition.directory()).hasMarker()
        || !StockIndexes.matchesTimeIndex(partition.disk(), previous)
        || !matchesSnapshot(segments, endOffset)) {
      return null;
    }
    if (!isRecorded) {
      recordGap(previous.getEndOffset());
      isRecorded = true;
    }
    return FillerSegments.writeFiller(partition.disk(), previous, endOffset, List.of(), epochs);
  }

  /** Returns whether stock's snapshot at {@code endOffset} shows no batch or marker in the gap. */
  private boolean matchesSnapshot(List<Segment> segments, long endOffset) throws IOException {
    Path path = new Segment(partition.directory(), endOffset).getSibling(".snapshot");
    if (!partition.disk().exists(path)) {
      return false;
    }
    Optional<List<StockProducers.Producer>> producers =
        StockProducers.encode(partition.disk().readAll(path), new byte[0])
            .flatMap(StockProducers::decode)
            .map(StockProducers::listProducers);
    long startOffset = segments.getLast().getEndOffset();
    if (producers.isEmpty()
        || producers.get().stream().anyMatch(producer -> producer.lastOffset() >= startOffset)) {
      return false;
    }
    for (Segment segment : segments) {
      if (segment.getBaseOffset() >= scannedOffset) {
        partition.forEachValidBatch(segment, transactions::addBatch);
      }
    }
    scannedOffset = endOffset;
    Set<Long> openIds =
        producers.get().stream()
            .filter(producer -> producer.transactionStartOffset() >= 0)
            .map(StockProducers.Producer::id)
            .collect(toSet());
    return transactions.listTransactions().stream()
        .allMatch(transaction -> openIds.contains(transaction.producerId()));
  }

  private void recordGap(long startOffset) throws IOException {
    Disk disk = partition.disk();
    Path directory = partition.directory();
    LOG.warn(
        "{} has a gap at offset={}, left by compaction or by a power loss. The later records are kept only if this replica leads next",
        directory,
        startOffset);
    long logEndOffset = partition.readEndOffset();
    // An interrupted conversion may have filled an earlier gap.
    UnsyncedGap earlier = UnsyncedGap.loadFile(disk, directory, logEndOffset);
    if (earlier == null || startOffset < earlier.startOffset()) {
      new UnsyncedGap(startOffset, logEndOffset).writeFile(disk, directory);
    }
  }
}
