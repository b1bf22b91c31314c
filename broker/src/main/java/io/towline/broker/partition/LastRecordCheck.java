package io.towline.broker.partition;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.segment.FillerSegments;
import java.util.List;

/**
 * A follower's fetch of its own last offset from a stock leader. If that leader has copied a
 * compacted log, it starts an epoch at its first remaining batch, and so misses a follower whose
 * uncommitted records end in the gap before that.
 */
record LastRecordCheck(FetchRequest.Partition position) {
  enum Result {
    UNKNOWN,
    /** A full or throttled response has no records. The leader sends them in a later one. */
    PENDING,
    /** The leader has that offset, or reports the difference to an ordinary fetch. */
    COMPARABLE,
    COMPACTED
  }

  /** Creates the check that precedes a fetch at {@code endPosition}. */
  static LastRecordCheck create(FetchRequest.Partition endPosition) {
    return new LastRecordCheck(
        new FetchRequestBuilder.Partition(endPosition)
            .setFetchOffset(endPosition.fetchOffset() - 1)
            .build());
  }

  Result evaluateResponse(FetchResponse.Partition response, List<RecordBatch> batches) {
    if (response.errorCode() != ErrorCode.NONE.code()) {
      return response.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()
          ? Result.COMPARABLE
          : Result.UNKNOWN;
    }
    if (batches.isEmpty()) {
      return response.divergingEpoch().endOffset() < 0
              && response.highWatermark() > position.fetchOffset()
          ? Result.PENDING
          : Result.COMPARABLE;
    }
    RecordBatch next = batches.getFirst();
    return next.baseOffset() > position.fetchOffset()
            && next.leaderEpoch() > position.lastFetchedEpoch()
            && !FillerSegments.replacesLostRecords(next)
        ? Result.COMPACTED
        : Result.COMPARABLE;
  }
}
