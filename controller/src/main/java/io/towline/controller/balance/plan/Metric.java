package io.towline.controller.balance.plan;

import io.towline.controller.balance.load.BrokerLoad;

/** A quantity that the planner evens out across brokers. */
public enum Metric {
  BYTES(16 << 20),
  LEADER_TRAFFIC(16 << 10),
  REPLICAS(0),
  LEADERS(0);

  /** A deviation below this amount is not worth a move, however small the mean is. */
  private final long minDeviation;

  Metric(long minDeviation) {
    this.minDeviation = minDeviation;
  }

  /** Returns {@code fraction} of {@code target}, but at least the smallest relevant deviation. */
  public double getMargin(double target, double fraction) {
    return Math.max(target * fraction, minDeviation * fraction * 10);
  }

  public long getValue(BrokerLoad load) {
    return switch (this) {
      case BYTES -> load.totals().sizeBytes();
      case LEADER_TRAFFIC -> load.totals().leaderByteRate();
      case REPLICAS -> load.keys().length;
      case LEADERS -> load.totals().leaderCount();
    };
  }

  @SuppressWarnings("EnumOrdinal") // The index never leaves this process.
  int getIndex() {
    return ordinal();
  }

  boolean countsOnlyLeader() {
    return this == LEADER_TRAFFIC || this == LEADERS;
  }
}
