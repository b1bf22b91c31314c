package io.towline.broker.partition;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchResponse;

/**
 * What a leader may tell one fetcher about one partition at one instant.
 *
 * @param maxOffset the exclusive end of what the fetcher may read; -1 after an error or divergence
 * @param leaderEpoch the epoch under which the bounds hold
 */
public record ReadBounds(
    ErrorCode error,
    long startOffset,
    long highWatermark,
    long lastStableOffset,
    long maxOffset,
    int leaderEpoch,
    FetchResponse.DivergingEpoch divergingEpoch) {
  public static ReadBounds ofError(ErrorCode error) {
    return new ReadBounds(error, -1, -1, -1, -1, -1, FetchResponse.DivergingEpoch.NONE);
  }

  /** Limits a consumer to the last stable offset if {@code readsCommitted}. */
  public ReadBounds applyIsolation(boolean readsCommitted) {
    return !readsCommitted || maxOffset <= lastStableOffset
        ? this
        : new ReadBounds(
            error,
            startOffset,
            highWatermark,
            lastStableOffset,
            lastStableOffset,
            leaderEpoch,
            divergingEpoch);
  }

  /** Makes a follower whose log ends in {@code lastFetchedEpoch} truncate it to {@code offset}. */
  public ReadBounds withDivergence(int lastFetchedEpoch, long offset) {
    var divergence = new FetchResponse.DivergingEpoch(Math.max(0, lastFetchedEpoch), offset);
    return new ReadBounds(
        error, startOffset, highWatermark, lastStableOffset, -1, leaderEpoch, divergence);
  }

  ReadBounds withStartOffset(long offset) {
    return new ReadBounds(
        error, offset, highWatermark, lastStableOffset, maxOffset, leaderEpoch, divergingEpoch);
  }

  /** Whether the fetcher must change its request before it can read. */
  public boolean isRefusal() {
    return maxOffset < 0;
  }

  /** Whether the leader's log does not contain the fetcher's position. */
  public boolean refusesPosition() {
    return error == ErrorCode.OFFSET_OUT_OF_RANGE || divergingEpoch.endOffset() >= 0;
  }
}
