package io.towline.storage.batch;

/**
 * A point between two batches of a segment.
 *
 * @param offset the end offset of the batch before it, or the segment's base offset
 * @param position the byte position in the segment
 */
public record Boundary(long offset, int position) {
  /** The {@code offset} of a {@code position} from stock's index, which lacks base offsets. */
  public static final long UNKNOWN_OFFSET = -1;
}
