package io.towline.broker.partition;

/**
 * Where a batch is in the log: where it was just appended or, for a retry, where it already was.
 */
public record AppendResult(long baseOffset, long maxTimestamp) {}
