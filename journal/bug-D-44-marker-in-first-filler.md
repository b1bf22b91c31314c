# D-44: a restored transaction marker was written at the start of a gap (partly open)

- **Found by:** an independent test of the fix of [D-39](bug-D-39-divergence-in-lost-segment.md), which caused it.
- **Symptom:** a leader epoch started in a lost segment. A stock follower that ended there skipped the restored commit marker, and the producer's next abort hid the records.
  With a state that was saved inside that segment, an aborted transaction got a commit marker.
- **Cause:** such a gap had one filler for each epoch, and `MissingMarkers` took the first for the whole gap.
- **Fix:** it treats adjacent fillers as one gap, and writes the markers at its end. Recovery also writes only one filler for a gap: a stock or 0.2.0 follower that had fetched
  only the first ended inside an original batch, and [stalled](bug-D-42-follower-ends-inside-batch.md) under a replica that had it (`LostSegmentEpochsTest.keepsTheEpochStartsOfALostSegment`).
- **Of the same kind:** it skipped a conversion's filler into which an epoch's start was inserted, so without a producer snapshot the transaction took its producer's next outcome. That is fixed too.
- **Test:** `MissingMarkerTest.writesTheMarkerAtTheEndOfAGapInWhichAnEpochStarts`.

## A stock follower that ends inside the lost segment (open)

- **Found by:** an independent check of this fix beside stock 4.4.0. The bug is older than the fix. Clusters of 0.2.0 or only stock were not tested.
- **Symptom:** the follower misses a marker. Once it leads, that transaction takes the outcome of its producer's next, or `read_committed` stalls.
- **Cause:** the markers' original offsets are lost, so a restored one can lie below the follower's end. A transaction that starts in the lost segment gets none.
  A Towline follower copies the log again, but a stock one continues.
- **Fix:** none was tried.
- **Expected to fail:** `KnownStorageBugsTest.servesTheLaterOfTwoLostMarkersToAFollowerThatEndsBetweenThem`. No test covers the transaction that starts in the segment.
