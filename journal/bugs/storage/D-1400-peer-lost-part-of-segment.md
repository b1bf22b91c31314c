# D-1400: the repair of one segment takes a peer that has lost a part of it (fixed)

- **Found by:** [an independent test](../../checks/last-fixes-0.5.0.md) of the fix of [D-1391](D-1391-peer-lost-earlier-segment.md). Release 0.4.0 has it.
- **Symptom:** a leader has one damaged segment, and a stock follower has lost a segment that starts inside the damaged offsets. The repair dropped up to four keys that an in-sync replica had.
- **Cause:** the peers were compared in all damaged offsets only if an earlier segment was damaged too. Otherwise the first damaged batch alone ranked them.
- **Fix:** that condition is removed, so every repair that takes a peer's gaps compares it with the others.
- **Cost,** not timed: the damaged offsets are read once more for each pair of peers, and D-1391's wait can occur with one segment too.
- **Test:** `CompactedRepairTest.prefersAPeerThatHasTheRecordsAfterTheFirstDamagedBatch`. The original case passes, in one run.
