# D-40: the filler of a lost middle segment made a follower truncate

- **Found by:** an independent test of storage fixes, as a lead.
- **Symptom:** a stock follower whose last epoch was only in the leader's lost segment erased the only copy of those records. A Towline follower moved them to a stray.
- **Cause:** the filler had the previous segment's epoch, so the leader did not know the follower's.
- **Fix:** that of [D-39](D-039-divergence-in-lost-segment.md), with the same remainder.
- **Test:** `LostSegmentEpochsTest.reportsNoDivergenceToAFollowerWhoseEpochIsOnlyInALostMiddleSegment`.
