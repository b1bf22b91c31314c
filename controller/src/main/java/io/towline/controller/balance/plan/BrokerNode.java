package io.towline.controller.balance.plan;

import io.towline.protocol.extension.balance.BrokerRole;
import io.towline.protocol.extension.balance.BrokerUsage;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/** A broker in a {@link Placement}. */
final class BrokerNode {
  /** The rack index of a broker that is not registered. */
  static final int NO_RACK = -1;

  /** A broker that deviates from its target by more than this fraction starts moves. */
  private static final double TOLERANCE = 0.08;

  /** Replaces {@link #TOLERANCE} for leader traffic, whose measurement can be 4% too low. */
  private static final double TRAFFIC_TOLERANCE = 0.05;

  /** Moves continue to this fraction, so that noise does not start further ones. */
  private static final double PRECISION = 0.04;

  private static final double MAX_RATIO_TO_MEAN = 1.09;
  private static final double MIN_TOLERANCE = 0.01;

  private static final int METRIC_COUNT = Metric.values().length;

  final int id;
  final int index;
  final int rackIndex;
  final BrokerRole role;
  final boolean isTowline;
  final boolean isExempt;

  /** Every partition that has had a replica here during the planning, possibly repeated. */
  final IntArrayList partitions = new IntArrayList();

  /** The bytes that balancing may copy here. Space that the plan frees does not count. */
  long headroomBytes = Long.MAX_VALUE / 4;

  /** What a drain or a rebuild may copy here beyond {@link #headroomBytes}. */
  long reserveBytes;

  /** The number of volumes that share both amounts equally. */
  int volumeCount = 1;

  private final long[] loads = new long[METRIC_COUNT];
  private final double[] targets = new double[METRIC_COUNT];
  private double byteMarginScale = 1;

  BrokerNode(
      int id, int index, int rackIndex, BrokerRole role, boolean isTowline, boolean isExempt) {
    this.id = id;
    this.index = index;
    this.rackIndex = rackIndex;
    this.role = role;
    this.isTowline = isTowline;
    this.isExempt = isExempt;
  }

  boolean isAvailable() {
    return role == BrokerRole.AVAILABLE;
  }

  /** Returns whether a replica of {@code sizeBytes} fits on whichever volume receives it. */
  boolean hasSpace(long sizeBytes, boolean usesReserve) {
    return sizeBytes
        <= Math.floorDiv(headroomBytes + (usesReserve ? reserveBytes : 0), volumeCount);
  }

  long getLoad(Metric metric) {
    return loads[metric.getIndex()];
  }

  void addLoad(Metric metric, long amount) {
    loads[metric.getIndex()] += amount;
  }

  void setTarget(Metric metric, double target) {
    targets[metric.getIndex()] = target;
  }

  /** Returns the load above the target, which is negative below it. */
  double getExcess(Metric metric) {
    return loads[metric.getIndex()] - targets[metric.getIndex()];
  }

  /**
   * Lowers the margins for bytes if the target is above {@code meanBytes}, as in a smaller rack, so
   * that they end below 10% above the mean. A target that excludes this retains its margins.
   */
  void limitByteMargins(double meanBytes) {
    double tolerance = MAX_RATIO_TO_MEAN * meanBytes / targets[Metric.BYTES.getIndex()] - 1;
    byteMarginScale = tolerance >= MIN_TOLERANCE ? Math.min(1, tolerance / TOLERANCE) : 1;
  }

  double getTolerance(Metric metric) {
    return getMargin(metric, metric == Metric.LEADER_TRAFFIC ? TRAFFIC_TOLERANCE : TOLERANCE);
  }

  double getPrecision(Metric metric) {
    return getMargin(metric, PRECISION);
  }

  private double getMargin(Metric metric, double fraction) {
    return metric.getMargin(
        targets[metric.getIndex()], metric == Metric.BYTES ? byteMarginScale * fraction : fraction);
  }

  boolean isOverloaded(Metric metric) {
    return isAvailable() && getExcess(metric) > getTolerance(metric);
  }

  BrokerUsage describeLoad() {
    return new BrokerUsage(
        getLoad(Metric.BYTES),
        getLoad(Metric.LEADER_TRAFFIC),
        (int) getLoad(Metric.REPLICAS),
        (int) getLoad(Metric.LEADERS));
  }
}
