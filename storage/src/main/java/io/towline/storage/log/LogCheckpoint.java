package io.towline.storage.log;

import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.Revision;

/** What a store's checkpoint says of one log, whose segments durably hold {@code flushed}. */
public record LogCheckpoint(
    LogIdentity identity,
    Revision flushed,
    long highWatermark,
    CompactionProgress compaction,
    LogOrigin origin) {}
