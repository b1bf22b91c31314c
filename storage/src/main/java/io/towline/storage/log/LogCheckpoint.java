package io.towline.storage.log;

import io.towline.storage.EpochCache;
import io.towline.storage.wal.LogIdentity;
import io.towline.storage.wal.Revision;

/**
 * What a store's checkpoint says of one log, whose segments durably hold {@code flushed}.
 *
 * @param epochs used only for the offsets of a missing segment; empty if unknown
 */
public record LogCheckpoint(
    LogIdentity identity,
    Revision flushed,
    long highWatermark,
    CompactionProgress compaction,
    LogOrigin origin,
    EpochCache epochs) {
  public LogCheckpoint withOrigin(LogOrigin newOrigin) {
    return new LogCheckpoint(identity, flushed, highWatermark, compaction, newOrigin, epochs);
  }

  public LogCheckpoint withEpochs(EpochCache newEpochs) {
    return new LogCheckpoint(identity, flushed, highWatermark, compaction, origin, newEpochs);
  }
}
