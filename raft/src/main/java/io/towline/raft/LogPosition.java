package io.towline.raft;

/**
 * A point in the log: an exclusive end offset and the epoch of the record before it. Also
 * identifies a snapshot.
 */
public record LogPosition(long endOffset, int epoch) {}
