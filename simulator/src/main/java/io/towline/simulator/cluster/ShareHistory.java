package io.towline.simulator.cluster;

import io.towline.simulator.check.SafetyViolation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Checks what the share consumers of one partition are given and told. Times are in microseconds.
 */
final class ShareHistory {
  /** One record in a response, whose request was sent at {@code requestTimeUs}. */
  record Delivery(String memberId, long offset, long requestTimeUs, long responseTimeUs) {}

  /** A period in which a member is known to have held a lock. */
  private record Holding(Delivery delivery, long endTimeUs) {}

  private final int partitionIndex;
  private final Map<Long, List<Delivery>> deliveriesByOffset = new HashMap<>();
  private final Map<Long, Long> confirmationTimesUs = new HashMap<>();

  /** The offsets that a member has tried to accept or reject. */
  private final Set<Long> processedOffsets = new HashSet<>();

  /** Every offset from this one on must be processed. */
  private long firstOffset = Long.MAX_VALUE;

  ShareHistory(int partitionIndex) {
    this.partitionIndex = partitionIndex;
  }

  void recordStartOffset(long offset) {
    firstOffset = Math.min(firstOffset, offset);
  }

  void recordDelivery(Delivery delivery) {
    if (confirmationTimesUs.getOrDefault(delivery.offset, Long.MAX_VALUE)
        < delivery.requestTimeUs) {
      throw new SafetyViolation(
          "Redelivery: in partition %d, %s follows a confirmed acknowledgement"
              .formatted(partitionIndex, delivery));
    }
    recordStartOffset(delivery.offset);
    deliveriesByOffset.computeIfAbsent(delivery.offset, _ -> new ArrayList<>()).add(delivery);
  }

  void recordProcessing(long offset) {
    processedOffsets.add(offset);
  }

  /**
   * Takes the success of an acknowledgement that was sent at {@code requestTimeUs}, which shows
   * that its member has held the lock until then.
   */
  void recordConfirmation(
      Delivery delivery, boolean isFinal, long requestTimeUs, long responseTimeUs) {
    for (Delivery other : deliveriesByOffset.getOrDefault(delivery.offset, List.of())) {
      if (other.requestTimeUs > delivery.responseTimeUs && other.responseTimeUs < requestTimeUs) {
        throw new SafetyViolation(
            "Two holders: in partition %d, %s lies within %s"
                .formatted(partitionIndex, other, new Holding(delivery, requestTimeUs)));
      }
    }
    if (isFinal && confirmationTimesUs.put(delivery.offset, responseTimeUs) != null) {
      throw new SafetyViolation(
          "Two holders: in partition %d, %s is the second to be acknowledged"
              .formatted(partitionIndex, delivery));
    }
  }

  /** Takes a start offset that a coordinator has stored. */
  void checkCompleteBefore(long startOffset) {
    for (long offset = firstOffset; offset < startOffset; offset++) {
      if (!processedOffsets.contains(offset)) {
        throw new SafetyViolation(
            "Skipped record: partition %d starts at %d, but no member has processed offset %d"
                .formatted(partitionIndex, startOffset, offset));
      }
    }
  }
}
