package io.towline.storage.segment;

import io.towline.storage.batch.Boundary;
import it.unimi.dsi.fastutil.HashCommon;

/**
 * Consecutive batches of a segment that may have offset gaps before them.
 *
 * @param startOffset the end offset of the batch before {@code startPosition}
 * @param checksum the sum of {@link #hashGap} over the batches, or {@link #NO_CHECKSUM}
 */
public record GapRange(long startOffset, int startPosition, int endPosition, long checksum) {
  /** The range's batches have not been scanned, so any gaps are accepted. */
  static final long NO_CHECKSUM = 0;

  /** Returns a range that accepts any gaps from {@code startPosition} on. */
  static GapRange createUnbounded(int startPosition) {
    return new GapRange(Boundary.UNKNOWN_OFFSET, startPosition, Integer.MAX_VALUE, NO_CHECKSUM);
  }

  /** Returns 0 for a batch without a gap before it. */
  static long hashGap(long previousEndOffset, long baseOffset) {
    return baseOffset == previousEndOffset ? 0 : HashCommon.murmurHash3(baseOffset);
  }

  public Boundary getStart() {
    return new Boundary(startOffset, startPosition);
  }

  boolean hasChecksum() {
    return checksum != NO_CHECKSUM;
  }
}
