package io.towline.broker.producer;

/**
 * The batches that a producer state may lack, because their removal preceded this replica's copy.
 *
 * @param endOffset the state follows from every batch from this offset on; 0 for a complete state
 * @param wallClockMs no missing batch was written later
 */
public record MissingBatches(long endOffset, long wallClockMs) {
  static final MissingBatches NONE = new MissingBatches(0, 0);

  MissingBatches limitTo(long offset) {
    return new MissingBatches(Math.min(endOffset, offset), wallClockMs);
  }
}
