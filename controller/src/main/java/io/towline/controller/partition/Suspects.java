package io.towline.controller.partition;

import io.towline.node.Responsiveness;

/** What partition changes need from the failure detector, and what they report to it. */
public interface Suspects {
  Responsiveness getResponsiveness(int brokerId);

  /** Notes that {@code leaderId} has removed {@code followerId} from an ISR. */
  void recordRemoval(int followerId, int leaderId, long nowMs);

  /**
   * Notes that {@code leaderId} proposes to add {@code followerId} to an ISR.
   *
   * @param isRejoin whether the replica is not new
   */
  void recordProposedAddition(int followerId, int leaderId, boolean isRejoin, long nowMs);
}
