package io.towline.protocol.message.quorum;

/** A snapshot's exclusive end offset and the epoch of its last record. */
public record SnapshotId(long endOffset, int epoch) {}
