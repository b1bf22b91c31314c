# D-44: a restored transaction marker was written at the start of a gap (partly open)

- **Found by:** an independent test of the fix of [D-39](D-039-divergence-in-lost-segment.md), which caused it.
- **Symptom:** a leader epoch started in a lost segment. A stock follower that ended there skipped the restored commit marker, and the producer's next abort hid the records.
  With a state that was saved inside that segment, an aborted transaction got a commit marker.
- **Cause:** such a gap had one filler for each epoch, and `MissingMarkers` took the first for the whole gap.
- **Fix:** it treats adjacent fillers as one gap, and writes the markers at its end. Recovery also writes only one filler for a gap: a stock or 0.2.0 follower that had fetched
  only the first ended inside an original batch, and [stalled](D-042-follower-ends-inside-batch.md) under a replica that had it (`LostSegmentEpochsTest.keepsTheEpochStartsOfALostSegment`).
- **Of the same kind:** it skipped a conversion's filler into which an epoch's start was inserted, so without a producer snapshot the transaction took its producer's next outcome. That is fixed too.
- **Test:** `MissingMarkerTest.writesTheMarkerAtTheEndOfAGapInWhichAnEpochStarts`.

## A follower that ends inside the lost segment

- **Found by:** an independent check of this fix beside stock 4.4.0. The bug is older than the fix.
- **Symptom:** the follower misses a marker. Once it leads, that transaction takes the outcome of its producer's next, or `read_committed` stalls.
- **Cause:** the markers' original offsets are lost, so a restored one can lie below the follower's end. A transaction that starts in the lost segment gets none.
  A stock follower continued. So did a Towline follower that ended among the restored markers, since it saw no gap.
- **Fix:** `LogCopy` takes a restored marker for a gap, so a Towline follower keeps a stray and copies the log again. The leader refuses a stock follower whose last offset and next
  offset are both lost, and logs the error of [M-9](../migration/M-009-stock-follower-misses-tombstone.md). It reports no diverging epoch: an incomplete log leads only if no complete one is available,
  so the follower may have the only copy of those records, and stock keeps no stray.
- **Test:** `MissingMarkerTest.copiesAgainIfItEndsBetweenTwoLostMarkers`. `StockFollowerTest`: `refusesAFollowerThatEndsInsideALostSegmentWithMarkers` and
  `refusesAFollowerWhoseTransactionStartedInALostSegment`.
- **Cost:** that stock follower stays out of the ISR until an operator moves its copy away, or the leader's start offset reaches its end. No file of the leader shows that a lost segment had no
  transaction, so this applies to every topic once `__transaction_state` exists. A stock follower that ends at the gap's start waits for one fetch backoff.
- **Still open:** a stock or 0.2.0 leader refuses no such stock follower, and no process of this release takes part in that fetch. A 0.2.0 follower that ends among the restored markers still continues.
  Expected to fail, in `KnownStorageBugsTest`: `servesTheLaterOfTwoLostMarkersToAFollowerThatEndsBetweenThem` and `servesTheMarkerOfATransactionThatStartedInALostSegment`.
