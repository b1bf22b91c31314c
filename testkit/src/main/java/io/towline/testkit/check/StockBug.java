package io.towline.testkit.check;

/**
 * The bugs of stock Kafka that a history may contain. None of them is the loss of a record. See
 * docs/design/fault-harness.md for the evidence that each needs.
 */
enum StockBug {
  OUTDATED_LEADER("a deposed or new leader answers from outdated state (R-203)"),
  OUTDATED_COORDINATOR("a deposed or new coordinator answers from outdated state"),
  FORGOTTEN_BATCH("a leader refuses or stores again a batch that it has forgotten (M-40)"),
  REORDERED_BATCH("a leader accepts a producer's later batch before its first (C-12)"),
  DELETED_DIVERGENCE("a leader confirms a stored retry with a diverged batch's offset (R-14)"),
  REFUSED_PLACEMENT("a controller places no replica on a stopping broker"),
  SHARE_REDELIVERY("a deposed leader delivers a share group's record again");

  private final String description;

  StockBug(String description) {
    this.description = description;
  }

  @Override
  public String toString() {
    return description;
  }
}
