package io.towline.storage.log;

import io.towline.protocol.extension.MatchedEpoch;
import io.towline.storage.EpochCache;
import io.towline.storage.Revision;
import io.towline.storage.wal.LogIdentity;

/**
 * What a store's checkpoint says of one log, whose segments durably hold {@code flushed}.
 *
 * @param epochs used only for the offsets of a missing segment; empty if unknown
 * @param remotePrefix used only if the log's own file of it is missing or damaged
 * @param startStateOffset the start offset for which a {@link StartState} was last saved, or 0
 */
public record LogCheckpoint(
    LogIdentity identity,
    Revision flushed,
    long highWatermark,
    CompactionProgress compaction,
    LogOrigin origin,
    EpochCache epochs,
    RemotePrefix remotePrefix,
    long startStateOffset,
    MatchedEpoch matchedEpoch) {
  public LogCheckpoint(
      LogIdentity identity,
      Revision flushed,
      long highWatermark,
      CompactionProgress compaction,
      LogOrigin origin,
      EpochCache epochs) {
    this(
        identity,
        flushed,
        highWatermark,
        compaction,
        origin,
        epochs,
        RemotePrefix.NONE,
        0,
        MatchedEpoch.UNKNOWN);
  }

  public LogCheckpoint withRemotePrefix(RemotePrefix prefix) {
    return new LogCheckpoint(
        identity,
        flushed,
        highWatermark,
        compaction,
        origin,
        epochs,
        prefix,
        startStateOffset,
        matchedEpoch);
  }

  public LogCheckpoint withOrigin(LogOrigin newOrigin) {
    return new LogCheckpoint(
        identity,
        flushed,
        highWatermark,
        compaction,
        newOrigin,
        epochs,
        remotePrefix,
        startStateOffset,
        matchedEpoch);
  }

  public LogCheckpoint withEpochs(EpochCache newEpochs) {
    return new LogCheckpoint(
        identity,
        flushed,
        highWatermark,
        compaction,
        origin,
        newEpochs,
        remotePrefix,
        startStateOffset,
        matchedEpoch);
  }

  public LogCheckpoint withStartStateOffset(long offset) {
    return new LogCheckpoint(
        identity,
        flushed,
        highWatermark,
        compaction,
        origin,
        epochs,
        remotePrefix,
        offset,
        matchedEpoch);
  }

  public LogCheckpoint withMatchedEpoch(MatchedEpoch epoch) {
    return new LogCheckpoint(
        identity,
        flushed,
        highWatermark,
        compaction,
        origin,
        epochs,
        remotePrefix,
        startStateOffset,
        epoch);
  }
}
