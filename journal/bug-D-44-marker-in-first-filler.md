# D-44: a restored transaction marker was written at the start of a gap

- **Found by:** an independent test of the fix of [D-39](bug-D-39-divergence-in-lost-segment.md), which caused it.
- **Symptom:** a leader epoch started in a lost segment. A stock follower that ended there skipped the restored commit marker, and the producer's next abort hid the records.
  With a state that was saved inside that segment, an aborted transaction got a commit marker.
- **Cause:** such a gap has several fillers, and `MissingMarkers` took the first for the whole gap.
- **Fix:** it treats adjacent fillers as one gap, and merges them with the markers at the end.
- **Of the same kind:** it skipped a conversion's filler into which an epoch's start was inserted, so without a producer snapshot the transaction took its producer's next outcome. That is fixed too.
- **Test:** `MissingMarkerTest.writesTheMarkerAtTheEndOfAGapInWhichAnEpochStarts`.
