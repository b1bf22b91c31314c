# D-1210: a compacted log with evicted aborts is not repaired from a replica that has compacted

- **Status:** open. No release has this bug.
- **Found by:** an independent test of [T-1160](../transactions/T-1160-compaction-loads-evicted-aborts.md), whose regression it is.
- **Symptom:** with 56 MiB of heap, 160,000 aborted ranges and one changed byte, the broker logs `Cannot repair ... it has lost records that this replica has` about an intact replica.
  It stays in the ISR, answers KAFKA_STORAGE_ERROR at that offset when it leads, and no longer compacts that log. That was so in 10 of 10 partitions. With 400 MiB nothing was evicted, and 5 of 5 were repaired.
- **Cause:** `RemovedRecords.countUnexplainedKeys` knows only the aborted ranges in memory. An evicted aborted record that the other replica has compacted counts as a lost key,
  and an unverified committed successor explains nothing. An `AbortScan` cannot load the ranges, since it fails at the damage.
- **Tried:** one more scan of the repair, which gives each batch the outcome of its producer's next marker, in two bitmaps of offsets.
  A transaction that is open at a gap in the damaged offsets gets no outcome, since its marker may have been there.
  That repaired the test's case without such a transaction, but 0 of 5 partitions in the original case, which has 24 concurrent producers (one run). It was not kept.
- **Rejected,** by reasoning:
  - Taking the next marker across a gap. If the gap held a commit, a later abort makes committed keys look aborted, and the repair accepts a replica that has lost them.
  - No eviction in compacted logs. Their aborts would stop transactions again, and a log that evicted before its switch to compaction would still have this bug.
- **A fix needs** the outcomes of the transactions that are open at the damage from another source, such as the other replica's aborted ranges or an index on disk. Or the broker could copy the log anew by itself.
- **Remedy:** while another replica is in sync, stop the broker, move the partition's directory out of `log.dirs`, and start it.
  In two runs of the original case, all 5 partitions were then readable on that broker, and `read_committed` returned exactly the committed records.
- **Fixed beside it:** the same change skipped an unverified value when it checked whether the other replica has a value without its tombstone, so a deleted key could return. Such a value now counts (`CompactedRepairTest.refusesAPeerThatHasACommittedValueWithoutItsTombstone`).
- **Test:** `CompactedRepairTest.repairsALogWithAbortsThatThePeerHasCompacted`, whose two cases with an eviction are expected to fail.
