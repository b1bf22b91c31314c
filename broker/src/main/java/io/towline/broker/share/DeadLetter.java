package io.towline.broker.share;

import org.jspecify.annotations.Nullable;

/**
 * Records that wait for their copies in the dead-letter topic.
 *
 * @param reason null if an earlier leader has given up on the records
 */
record DeadLetter(long firstOffset, long lastOffset, short deliveryCount, @Nullable String reason) {
  static final String REJECTED = "Offset rejected by client.";
  static final String EXHAUSTED = "Offset delivery count exceeded the threshold.";
}
