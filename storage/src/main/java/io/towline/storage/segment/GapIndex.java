package io.towline.storage.segment;

import io.towline.storage.batch.Batches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Checksums of the base offsets that follow gaps in one segment, which no batch's CRC covers. Every
 * batch outside its ranges starts where the previous one ends. See
 * journal/decisions/storage/gap-checksums.md. The owning log's monitor guards it.
 */
public final class GapIndex {
  /** A read checks all headers of a range, and each range takes 44 bytes of heap. */
  private static final int MAX_RANGE_BYTES = 256 << 10;

  /** Immutable and in position order, so that reads can use it outside the monitor. */
  private List<GapRange> ranges = List.of();

  /** The range that further batches can extend. The file has none of its batches yet. */
  private @Nullable GapRange openRange;

  private boolean hasUnsavedReplacement;

  /** Returns the ranges of at least the batches that the file has. */
  public List<GapRange> getRanges() {
    return ranges;
  }

  void setRanges(List<GapRange> ranges) {
    this.ranges = List.copyOf(ranges);
  }

  void addBatch(long previousEndOffset, int position, ByteBuffer bytes, int batchIndex) {
    long hash = GapRange.hashGap(previousEndOffset, Batches.getBaseOffset(bytes, batchIndex));
    if (hash == 0) {
      return;
    }
    int endPosition = position + Batches.getSize(bytes, batchIndex);
    if (openRange != null && endPosition - openRange.startPosition() > MAX_RANGE_BYTES) {
      closeRange();
    }
    openRange =
        openRange == null
            ? new GapRange(previousEndOffset, position, endPosition, hash)
            : new GapRange(
                openRange.startOffset(),
                openRange.startPosition(),
                endPosition,
                openRange.checksum() + hash);
  }

  /** Must precede each write, because a read can only check a range that the file has in full. */
  void closeRange() {
    if (openRange != null) {
      ranges = Stream.concat(ranges.stream(), Stream.of(openRange)).toList();
      openRange = null;
    }
  }

  /** A range that is cut loses its checksum until {@link #replaceRange}. */
  void truncate(int sizeBytes) {
    closeRange();
    ranges =
        ranges.stream()
            .filter(range -> range.startPosition() < sizeBytes)
            .map(range ->
                range.endPosition() <= sizeBytes
                    ? range
                    : new GapRange(
                        range.startOffset(),
                        range.startPosition(),
                        sizeBytes,
                        GapRange.NO_CHECKSUM))
            .toList();
  }

  public @Nullable GapRange findRangeWithoutChecksum() {
    return ranges.stream().filter(range -> !range.hasChecksum()).findFirst().orElse(null);
  }

  /** Replaces {@code scanned} with the result of {@link SegmentScanner#scanGaps}. */
  public void replaceRange(GapRange scanned, List<GapRange> replacements) {
    ranges =
        ranges.stream()
            .flatMap(range -> range.equals(scanned) ? replacements.stream() : Stream.of(range))
            .toList();
    hasUnsavedReplacement = true;
  }

  /** Returns whether an index file that covers {@code indexedBytes} lacks a range. */
  boolean hasUnsavedRange(int indexedBytes) {
    return hasUnsavedReplacement
        || (!ranges.isEmpty() && ranges.getLast().endPosition() > indexedBytes);
  }

  void markSaved() {
    hasUnsavedReplacement = false;
  }
}
