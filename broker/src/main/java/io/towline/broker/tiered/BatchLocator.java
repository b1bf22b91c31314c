package io.towline.broker.tiered;

import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.Batches;
import io.towline.storage.remote.RemoteSegment;
import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * Finds the batches from an offset on by their headers. No checksum covers a base offset, so it
 * accepts a gap only between a valid batch and one that overlaps nothing after it.
 */
final class BatchLocator {
  /** The outcome of a search. */
  sealed interface Result {}

  /** The search needs the bytes up to {@code endPosition}. */
  record Incomplete(int endPosition) implements Result {}

  /** The segment has no batch from the offset on, which a compaction before its upload explains. */
  record Exhausted() implements Result {}

  /** The whole batches between two positions. */
  record Located(int startPosition, int endPosition, boolean hasTransactions) implements Result {}

  private BatchLocator() {}

  /**
   * Returns at least one batch, unless that ends above {@code maxOffset}.
   *
   * @param firstPosition 0, or that of a batch that ends at or below {@code offset}
   * @throws IOException if a header before the first such batch is invalid
   */
  static Result locateBatches(
      SegmentBytes bytes, int firstPosition, long offset, long maxOffset, int maxBytes)
      throws IOException {
    RemoteSegment segment = bytes.segment();
    long expectedOffset = firstPosition == 0 ? segment.baseOffset() : -1;
    int previousPosition = -1;
    int startPosition = -1;
    boolean needsSuccessor = false;
    boolean hasTransactions = false;
    int position = firstPosition;
    while (position < segment.sizeBytes()) {
      boolean isRequired = startPosition < 0 || needsSuccessor;
      if (segment.sizeBytes() - position < RecordBatch.HEADER_BYTES) {
        throw describeDamage(segment, position);
      }
      if (position + RecordBatch.HEADER_BYTES > bytes.getEndPosition()) {
        if (isRequired) {
          return new Incomplete(position + RecordBatch.HEADER_BYTES);
        }
        break;
      }
      ByteBuffer header = bytes.slice(position, RecordBatch.HEADER_BYTES);
      if (!isValidHeader(segment, header, position, expectedOffset)
          || (expectedOffset < 0 && Batches.getBaseOffset(header, 0) >= offset)) {
        if (isRequired) {
          throw describeDamage(segment, position);
        }
        break;
      }
      needsSuccessor = false;
      int endPosition = position + Batches.getSize(header, 0);
      long endOffset = Batches.getEndOffset(header, 0);
      boolean followsGap = expectedOffset >= 0 && Batches.getBaseOffset(header, 0) > expectedOffset;
      if (startPosition >= 0) {
        if (followsGap
            || endOffset > maxOffset
            || endPosition > bytes.getEndPosition()
            || endPosition - startPosition > maxBytes) {
          break;
        }
      } else if (endOffset > offset) {
        if (followsGap) {
          requireValidBatch(bytes, previousPosition, position);
        }
        if (endOffset > maxOffset) {
          return new Located(position, position, false);
        }
        if (endPosition > bytes.getEndPosition()) {
          return new Incomplete(endPosition);
        }
        startPosition = position;
        needsSuccessor = followsGap;
      }
      hasTransactions |= startPosition >= 0 && RecordBatch.isTransactional(header);
      previousPosition = position;
      position = endPosition;
      expectedOffset = endOffset;
    }
    if (startPosition >= 0) {
      return new Located(startPosition, position, hasTransactions);
    }
    if (position > bytes.getEndPosition()) {
      return new Incomplete(position);
    }
    requireValidBatch(bytes, previousPosition, position);
    return new Exhausted();
  }

  static IOException describeDamage(RemoteSegment segment, int position) {
    return new IOException(
        "The %s, or its offset index, is damaged at position=%d".formatted(segment, position));
  }

  private static boolean isValidHeader(
      RemoteSegment segment, ByteBuffer header, int position, long expectedOffset) {
    long baseOffset = Batches.getBaseOffset(header, 0);
    long endOffset = Batches.getEndOffset(header, 0);
    int sizeBytes = Batches.getSize(header, 0);
    return header.get(RecordBatch.MAGIC_INDEX) == RecordBatch.MAGIC
        && sizeBytes >= RecordBatch.HEADER_BYTES
        && sizeBytes <= segment.sizeBytes() - position
        && baseOffset >= Math.max(segment.baseOffset(), expectedOffset)
        && endOffset > baseOffset
        && endOffset <= segment.endOffset();
  }

  private static void requireValidBatch(SegmentBytes bytes, int position, int endPosition)
      throws IOException {
    if (position >= 0
        && !RecordBatch.wrap(bytes.slice(position, endPosition - position)).isValid()) {
      throw describeDamage(bytes.segment(), position);
    }
  }
}
