package io.towline.broker.partition.follower;

import io.towline.protocol.ErrorCode;
import io.towline.protocol.message.fetch.FetchRequest;
import io.towline.protocol.message.fetch.FetchRequestBuilder;
import io.towline.protocol.message.fetch.FetchResponse;
import io.towline.protocol.record.RecordBatch;
import io.towline.storage.batch.FillerBatches;
import java.util.List;

/**
 * A follower's fetch of its own last offset from a stock leader. If that leader has copied a
 * compacted log, it starts an epoch at its first remaining batch, and so misses a follower whose
 * uncommitted records end in the gap before that.
 *
 * @param endPosition the fetch at the log end that this check precedes
 */
record LastRecordCheck(FetchRequest.Partition endPosition, Step step) {
  enum Step {
    FIRST_READ,
    /**
     * A throttled response equals that of a log which ends before the checked record. A fetch
     * beyond every offset distinguishes them, since it gets the end of the epoch.
     */
    EPOCH_END_QUERY,
    /** The leader's log includes the checked offset, so only a response with records decides. */
    REPEATED_READ
  }

  enum Result {
    UNKNOWN,
    /** The check continues with {@link #createNextStep}. */
    PENDING,
    /** The leader has that offset, or reports the difference to an ordinary fetch. */
    COMPARABLE,
    COMPACTED
  }

  FetchRequest.Partition getPosition() {
    return new FetchRequestBuilder.Partition(endPosition)
        .setFetchOffset(step == Step.EPOCH_END_QUERY ? Long.MAX_VALUE : getCheckedOffset())
        .build();
  }

  long getCheckedOffset() {
    return endPosition.fetchOffset() - 1;
  }

  LastRecordCheck createNextStep() {
    return new LastRecordCheck(
        endPosition, step == Step.FIRST_READ ? Step.EPOCH_END_QUERY : Step.REPEATED_READ);
  }

  Result evaluateResponse(FetchResponse.Partition response, List<RecordBatch> batches) {
    if (response.errorCode() != ErrorCode.NONE.code()) {
      return response.errorCode() == ErrorCode.OFFSET_OUT_OF_RANGE.code()
          ? Result.COMPARABLE
          : Result.UNKNOWN;
    }
    if (batches.isEmpty()) {
      FetchResponse.DivergingEpoch end = response.divergingEpoch();
      return end.endOffset() >= 0
              && (end.epoch() < endPosition.lastFetchedEpoch()
                  || end.endOffset() < endPosition.fetchOffset())
          ? Result.COMPARABLE
          : Result.PENDING;
    }
    RecordBatch next = batches.getFirst();
    return next.baseOffset() > getCheckedOffset()
            && next.leaderEpoch() > endPosition.lastFetchedEpoch()
            && !FillerBatches.replacesLostRecords(next)
        ? Result.COMPACTED
        : Result.COMPARABLE;
  }
}
