# T-30: a coordinator that is elected below the minimum ISR serves no reads

- **Found by:** an independent test of suspected bugs.
- **Symptom:** OffsetFetch got COORDINATOR_LOAD_IN_PROGRESS until another replica returned, if a commit was in flight at the crash.
- **Cause:** the load waited for the high watermark to reach the log end.
- **Fix:** it loads up to the high watermark, and serves every group or transactional id that the later records do not change.
- **Test:** `OffsetsTest.servesTheOffsetsThatAnUncertainLogEndDoesNotChange`.
- **Cost:** none.
- **Of the same kind:** a group that those records do change still waits, and so do listings. No answer is safe. A follower learns the high
  watermark one Fetch late, so the new leader has the same log and high watermark whether its predecessor acknowledged the last commit or
  not, and the predecessor is absent. If it did, the old offset is wrong. If it did not, an eligible replica without that record can lead
  next, and the new offset would be withdrawn after a consumer has skipped to it.
- **Expected to fail:** `KnownCoordinatorBugsTest.servesAGroupWithACommitInFlightBelowTheMinimumIsr`.
