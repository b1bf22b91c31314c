package io.towline.storage.segment;

import static java.util.Objects.requireNonNull;

import io.towline.protocol.WireWriter;
import io.towline.protocol.record.RecordBatch;
import io.towline.protocol.record.TransactionMarker;
import io.towline.storage.batch.EmptyBatches;
import io.towline.storage.disk.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Segments without records, which close a gap in a log, since each segment must end where the next
 * starts.
 */
public final class FillerSegments {
  /**
   * The preceding sequence count of a filler in whose offsets no transaction ended. It has no
   * producer, so the count has no other meaning.
   */
  private static final int NO_MARKERS_FLAG = 1;

  private FillerSegments() {}

  /**
   * Atomically writes a segment from the end of {@code previous} to {@code endOffset}.
   *
   * @param markers those of the transactions that ended there, or null if they are unknown
   * @param epochs gives the leader epoch of an offset
   */
  public static Segment writeFiller(
      Disk disk,
      Segment previous,
      long endOffset,
      @Nullable List<RecordBatch> markers,
      LongToIntFunction epochs)
      throws IOException {
    var filler = new Segment(Disk.getParent(previous.getPath()), previous.getEndOffset());
    LongToIntFunction validEpochs = offset -> Math.max(0, epochs.applyAsInt(offset));
    var writer = new WireWriter();
    if (markers == null || markers.isEmpty()) {
      ByteBuffer batch = EmptyBatches.create(endOffset - 1, validEpochs.applyAsInt(endOffset - 1));
      writer.writeRaw(
          markers == null
              ? batch
              : EmptyBatches.removeRecords(RecordBatch.wrap(batch), NO_MARKERS_FLAG));
    } else {
      assignOffsets(markers, filler.getBaseOffset(), endOffset, validEpochs)
          .forEach(marker -> writer.writeRaw(marker.toBuffer()));
    }
    var content = new byte[writer.sizeBytes()];
    writer.toBuffer().get(content);
    long modifiedTimeMs = disk.getModifiedTimeMs(previous.getPath());
    disk.replace(filler.getPath(), content);
    // A segment without timestamps expires by this time.
    disk.setModifiedTimeMs(filler.getPath(), modifiedTimeMs);
    return filler;
  }

  /** Returns whether {@code batch}, the only one of its filler, may replace unknown markers. */
  public static boolean mayLackMarkers(RecordBatch batch) {
    return EmptyBatches.getPrecedingSequenceCount(batch) != NO_MARKERS_FLAG;
  }

  /**
   * Returns the {@code markers} that fit from {@code baseOffset} on, ending at {@code endOffset}.
   */
  public static List<RecordBatch> assignOffsets(
      List<RecordBatch> markers, long baseOffset, long endOffset, LongToIntFunction epochs) {
    // A transaction that continues after the gap had no offset in it. Aborts take precedence.
    List<RecordBatch> kept =
        markers.stream()
            .sorted(
                Comparator.comparing(
                    batch -> requireNonNull(TransactionMarker.parse(batch)).isCommit()))
            .limit(endOffset - baseOffset)
            .toList();
    long offset = endOffset - kept.size();
    for (RecordBatch marker : kept) {
      marker.setLeaderEpoch(epochs.applyAsInt(offset));
      marker.setBaseOffset(offset++);
    }
    return kept;
  }
}
