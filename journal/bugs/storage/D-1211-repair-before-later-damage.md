# D-1211: the repair of two damaged segments restores a deleted key

- **Found by:** seed 96 of `CompactedRepairTest.keepsTheCommittedValuesAfterEvictions`, during the work on [D-1210](D-1210-repair-after-evicted-aborts.md). It needs no eviction. It was not shown on real processes.
- **Symptom:** a log has expired a tombstone, and a move has reset its `cleanOffset`. The batches of the value and of the tombstone are both damaged.
  The first comes from a replica that still has the value, and the second from one that has expired the tombstone too. The key returns.
- **Cause:** `CopiedRangeFilter` learns from the log's later gaps which values it must drop. An unreadable batch shows no gap.
- **Fix:** in a compacted log, a repair that is not exact waits until the later segments are readable. The queue attempts the later segments first.
- **Fixed beside it:** with that order, 9 of 800 seeds were never repaired. `RemovedRecords` joined the damaged ranges of two adjacent segments, and then missed the filler between them, so the peer seemed to have compacted meanwhile. None of the 800 fails now.
- **Rejected,** by reasoning: counting an unreadable batch as compacted. For a marker, that would drop a committed transaction.
- **Cost,** not timed: such a repair reads the later segments once more. A later segment that no replica can repair also keeps an earlier one unreadable, unless its lost bytes can be identified.
- **Test:** `CompactedRepairTest.keepsAKeyDeletedIfTheBatchOfItsExpiredTombstoneIsDamagedToo`.
