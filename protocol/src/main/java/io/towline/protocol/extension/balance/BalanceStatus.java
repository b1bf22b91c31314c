package io.towline.protocol.extension.balance;

import java.util.List;
import java.util.Map;

/**
 * What the balancer is doing.
 *
 * @param isLoadComplete whether every active broker has been measured, or has failed to answer
 * @param detail a sentence on why the balancer waits, or empty
 * @param blockedCounts the partitions that the last plan could not move or whose move is stalled,
 *     by reason; for {@link MoveReason#DISK}, the brokers
 * @param replicationFactors the changes in progress, by topic name
 * @param moves the largest moves in progress, at most {@link BalanceRequests#MAX_MOVE_COUNT}
 */
public record BalanceStatus(
    boolean isEnabled,
    Activity activity,
    boolean isLoadComplete,
    String detail,
    Progress progress,
    Map<MoveReason, Integer> blockedCounts,
    Map<String, Integer> replicationFactors,
    List<Broker> brokers,
    List<PartitionMove> moves) {

  /** The balancer's state. */
  public enum Activity {
    /** No command or automatic decision is unfinished. */
    IDLE,
    /** It is measuring or computing before further moves. */
    PLANNING,
    MOVING,
    /** Work remains that no rule allows now. */
    BLOCKED
  }

  /**
   * The moves since the balancer was last idle, or since this controller became active.
   *
   * @param elapsedMs the time from the first of those moves until now, or until it became idle
   */
  public record Progress(
      int completedCount,
      int runningCount,
      int queuedCount,
      long copiedBytes,
      long totalBytes,
      long elapsedMs) {
    /** Returns the time that the remaining bytes take at the mean rate, or -1 without a rate. */
    public long estimateRemainingMs() {
      return copiedBytes <= 0
          ? -1
          : (long) ((double) elapsedMs * (totalBytes - copiedBytes) / copiedBytes);
    }
  }

  /**
   * One broker. Without a sample, its usage has only the replica count.
   *
   * @param sampleAgeMs the age of the measurement, or -1 if there is none
   * @param totalBytes the capacity of its directories that accept replicas, or -1
   * @param usableBytes their free space, or -1
   * @param rackViolationCount the partitions that it leads and that could use more racks
   * @param problem why its last measurement failed, or empty
   */
  public record Broker(
      int id,
      BrokerRole role,
      BrokerUsage usage,
      long sampleAgeMs,
      long totalBytes,
      long usableBytes,
      int rackViolationCount,
      String problem) {}
}
