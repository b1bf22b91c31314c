package io.towline.broker.partition;

/** What became of a batch that a replica appended before it lost the leadership. */
public enum AppendOutcome {
  PENDING,
  COMMITTED,
  TRUNCATED,
  /** The replica has closed, or its log starts after the batch. */
  UNKNOWN
}
