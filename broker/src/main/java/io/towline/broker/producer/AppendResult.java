package io.towline.broker.producer;

/**
 * Where a batch is in the log: where it was just appended or, for a retry, where it already was.
 */
public record AppendResult(long baseOffset, long maxTimestamp) {
  /** The result of a retry that is in the log, at an offset that is no longer remembered. */
  public static final AppendResult DUPLICATE_WITHOUT_OFFSET = new AppendResult(-1, -1);
}
