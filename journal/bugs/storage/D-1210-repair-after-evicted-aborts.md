# D-1210: a compacted log with evicted aborts is not repaired from a replica that has compacted (narrowed)

- **Status:** narrowed. No release has this bug.
- **Found by:** an independent test of [T-1160](../transactions/T-1160-compaction-loads-evicted-aborts.md), whose regression it is.
- **Symptom:** with 56 MiB of heap, 160,000 aborted ranges and one changed byte, the broker logs `Cannot repair ... it has lost records that this replica has` about an intact replica.
  It stays in the ISR, answers KAFKA_STORAGE_ERROR at that offset when it leads, and no longer compacts that log. That was so in 10 of 10 partitions. With 400 MiB nothing was evicted, and 5 of 5 were repaired.
- **Cause:** `RemovedRecords.countUnexplainedKeys` knew only the aborted ranges in memory. An evicted aborted record that the other replica had compacted counted as a lost key,
  and an unverified committed successor explained nothing. An `AbortScan` cannot load the ranges, since it fails at the damage.
- **Fix:** `ScannedOutcomes` gives each batch the outcome of its producer's next marker, in one more scan of the repair and two bitmaps of offsets.
  A transaction that is open at a gap in the damaged offsets gets no outcome, since its marker may have been there.
  The exception is a gap for which the damaged file still has one data batch's header: both of its offsets must match, and two fields must differ from a marker's.
- **Each part's gain.** The scan alone repaired 0 of 5 partitions in the original case, which has 24 concurrent producers. With the header, all 5 were repaired in each of three runs, and `read_committed` returned exactly the committed records.
  The random test, with an eviction before each of a seed's 40 steps, failed in 121 of 200 seeds without the fix. With it, 16 of 800 leave a log unrepaired, from seed 49 on, and none has a wrong record.
- **Still open:** the damage hits a header, a marker or several batches, the other replicas have compacted those offsets, and the evicted transactions that are open there have more missing keys than the gap has offsets.
  The readable batches of both logs are then the same as if the peer had lost a committed transaction with its marker, so the repair refuses it. Only an index of the aborts on disk could tell the two apart.
- **Cost,** not timed: a repair that takes gaps reads a log with unverified offsets once more.
- **Rejected,** by reasoning:
  - Taking the next marker across a gap. If the gap held a commit, a later abort makes committed keys look aborted, and the repair accepts a replica that has lost them.
  - No eviction in compacted logs. Their aborts would stop transactions again, and a log that evicted before its switch to compaction would still have this bug.
  - The other replica's aborted ranges. It evicts them too, and its scan finds no range for a transaction whose records it has compacted. A Fetch also lists only those of the returned batches.
  - Letting an in-sync Towline replica vouch for the transactions without an outcome. That would end the bug, but accept any number of keys that such a replica has lost ([D-560](D-560-repair-imports-lost-records.md)).
- **Remedy:** while another replica is in sync, stop the broker, move the partition's directory out of `log.dirs`, and start it.
  In two runs of the original case, all 5 partitions were then readable on that broker, and `read_committed` returned exactly the committed records.
- **Fixed beside it:** the same change skipped an unverified value when it checked whether the other replica has a value without its tombstone, so a deleted key could return. Such a value now counts (`CompactedRepairTest.refusesAPeerThatHasACommittedValueWithoutItsTombstone`).
- **Tests,** in `CompactedRepairTest`: `repairsALogWithAbortsThatThePeerHasCompacted`, `explainsAMissingValueOnlyByACommittedSuccessor`, `refusesAPeerThatHasLostAnEvictedTransactionWithItsCommit` and `keepsTheCommittedValuesAfterEvictions`.
  Expected to fail: `repairsADamagedHeaderInsideALargeEvictedAbort`.
