package io.towline.broker.producer;

/** What remains of a cached batch after its deletion or compaction. */
public record BatchSummary(int recordCount, long maxTimestamp, long checksum) {}
