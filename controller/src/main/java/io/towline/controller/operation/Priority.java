package io.towline.controller.operation;

/** The engine's queues, in the order in which it serves them. */
public enum Priority {
  /** Broker registrations. Each inspects all partitions of its broker, so a poll executes one. */
  REGISTRATION,
  /** Heartbeats, on which brokers' liveness depends. */
  URGENT,
  /** Fencing and leader elections, on which partitions' availability depends. Never paced. */
  FAILOVER,
  /**
   * The failover of many brokers, which keeps the backlog short so that another can overtake it.
   */
  MASS_FAILOVER,
  /** The removal of those brokers from the other ISRs, which yields to the brokers' other work. */
  MASS_ISR_SHRINK,
  /** Small changes, which wait only if they arrive faster than the brokers can fetch them. */
  NORMAL,
  /** ISR expansions that result from large changes, and are paced like them. */
  COMPLETION,

  /** Large changes, admitted at the rate at which the brokers apply the log. */
  BULK;

  private static final int MIN_BULK_RECORD_COUNT = 100;

  /** Classifies a request that may write {@code recordCount} records. */
  public static Priority forRecordCount(long recordCount) {
    return recordCount < MIN_BULK_RECORD_COUNT ? NORMAL : BULK;
  }
}
