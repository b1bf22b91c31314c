# D-49: a swap after a crash cut a compacted log that stock had just copied

- **Found by:** an independent test of operations.
- **Symptom:** a stock broker copied a compacted partition, was killed before its next checkpoint, and started as Towline. 10 of 11 records became a stray, and their offsets were reused.
- **Cause:** the copy had gaps between its segments, but no recovery point or cleaner offset. The conversion took the first gap for a tail that a power loss had removed.
- **What failed:** 6c1d5966 kept the later segments if the `.timeindex` ended with the segment's greatest timestamp, and counted the gap as a missing segment. A lost tail with equal
  timestamps passes that check. In an independent test, such a log outranked its shorter, intact followers, and led without `acks=all` records that they had. It was undone.
- **Fix:** the conversion fills the gap if the time index matches, and stock's snapshot after the gap shows neither a producer's batch nor a marker in it. `towline-gap` records
  the first such gap. If this replica leads next, it keeps the whole log. If another does, it truncates at the gap, with a stray, before its first fetch.
- **Why no `acks=all` record is lost:** until then the replica answers a log comparison with the end, epochs, start offset and high watermark of the log that is cut at the gap.
  So it wins exactly when it won before, and then has more records. As a follower it has the same records as before. A follower that fetched the whole partition again, as after a missing
  segment, would not: the controller can still count it as complete if the new leader fails.
- **Test:** `StockConversionTest.keepsTheSegmentsAfterAnUnsyncedGapUnlessTheTimeIndexShowsALoss`, `.remembersTheFirstUnsyncedGapAtAnyInterruption` and `UnsyncedGapTest`.
  The original case and the one that broke 6c1d5966 were rebuilt on real processes, and pass.
- **Cost:** a new file, and a second read of the segments before such a gap. If a power loss did cause the gap and no replica has its records, the leader serves the later ones
  without them, as stock does. A rollback waits until the partition has had a leader.
- **Of the same kind:** a power loss that also removes the unsynced snapshot or time index still cuts the log, since nothing then shows that the segment is complete.

## Found by an independent test of that fix

| Symptom | Cause | Repair | Test |
|---|---|---|---|
| A stale replica outranked two in-sync copies, and five `acks=all` records were left only in strays | Both reported their first gap as their end | Such a log also reports its real end, in `snapshotId`. The controller elects no log that may lack those records, unless two complete replicas have no such gap. The real end also breaks ties | `LogComparisonTest.waitsUnlessTheLatestLogReachesTheEndsAfterUnsyncedGaps`, `.electsTheLongerOfTwoLogsWithTheSameUnsyncedGap` |
| After a downgrade to 0.2.0, the replica joined the ISR without a lost record. The fix had caused this | 0.2.0 ignored the gap's own file. It also left that file behind, which could truncate the log after the next upgrade | The gap is the content of `towline-gap`, which 0.2.0 takes for a missing segment and deletes. A log that already has the empty marker is cut at the gap | `UnsyncedGapTest.marksTheGapForAnEarlierReleaseUntilThePartitionHasALeader` |

**Cost:** in the first case the partition has no leader until an operator stops the stale replica.

**Still open, by reading:** a stock controller compares no logs, and one of 0.2.0 ignores the real end. A 0.2.0 broker reports the whole log as one that lacks segments, which can outrank
a shorter, intact one. Those programs cannot be changed. `LogComparisonTest.keepsTheRecordsAfterAGapWhoseEndIsUnknown` is expected to fail.

## Found by an independent test of those repairs

- A log with a lost tail outranked two copies whose compaction gap was earlier, although they had the lost record. The controller now also waits if the latest log's own gap lies among
  another's later records (`LogComparisonTest.waitsIfTheLatestLogHasAGapWhereOthersMayHaveRecords`). Copies whose first gaps differ then wait too.
- **Open, and a regression:** two replicas wait for an operator if one has an unacknowledged record after a gap. The answers are the same if that record was committed and the other replica lost it,
  so the wait stays. Expected to fail: `LogComparisonTest.electsAnIntactLogBesideAnUncommittedRecordAfterAGap`.
- **Open:** an unclean election still ranks a log only up to its gap, so it can choose the stale replica, like the controller in `.keepsTheRecordsAfterAGapWhoseEndIsUnknown`. Ranking by the real end was not built.

## From an independent test of that wait

No fix was built for either. Release 0.2.0 shares the first.

| Loss | Cause | Left to try | Expected to fail |
|---|---|---|---|
| Two copies truncated at their gap, and their leader failed before they had fetched again. One was elected with an empty log | They still counted as complete | Keep reporting the former end until the log has reached it | `UnsyncedGapTest.reportsItsFormerEndUntilItHasFetchedTheTruncatedRecords` |
| A log with a lost tail after a gap that all replicas share was elected | A log reports only its first gap | Report a digest of all gaps, and wait if the digests differ | `LogComparisonTest.electsNoLogWithALostTailAfterASharedGap` |

## Closed after release 0.3.0

All of the mechanisms above and their tests were replaced by [the rule for gaps](../../decisions/storage/conversion-gaps.md). The log stays whole as a follower and in a comparison, under any controller.
Tests: `ConversionGapTest.keepsItsWholeLogIfAnotherReplicaLeadsAndFails` and `StockConversionTest.keepsAWholeCopyOfACompactedLog`. A lost tail that no file of a compacted topic shows is served as stock serves it,
since its files equal those of a compacted log. Expected to fail: `ConversionGapTest.fetchesALostTailWithoutAProducerIdOrALaterTimestamp`.
