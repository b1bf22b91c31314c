# R-46: A partition with an emptied log stays offline without a divergence

- **Found by:** an independent test of elections
- **Symptom:** A leader lost power with an uncommitted record. Its successor from the ELR emptied its log by retention, and lost power too. With all
  brokers running, the partition had no leader. A regression of [R-41](R-041-diverged-tail-beats-emptied-logs.md).
- **Cause:** After a restart an emptied log had no epoch, so nothing showed whether the longer log had diverged from its deleted records.
- **Fix:** An emptied log keeps the epoch of its last record, in the `Revision` field that held -1 for it, and reports it to a comparison. A log
  that has this epoch at that offset has not diverged, and one that ends in an earlier epoch has.
- **Test:** `LogComparisonTest.lastEpochOfAnEmptiedLogShowsWhetherALongerLogHasDiverged`, `RetentionTest.emptiedLogReportsItsLastEpochAfterRestarts`
- **Cost:** None. Earlier releases do not read that field of an empty log.
- **Second fix:** The [matched epochs](../../decisions/controller/matched-epoch.md) decide if that epoch is unknown. The longer log has not diverged if it matched as late as the emptied one,
  and its tail is uncommitted if a later leader lacked it. Test: `MatchedEpochComparisonTest`.
- **Open:** Only without matched epochs, or if no leader after the longer log's has synced one. The epoch is unknown if stock or 0.2.0 emptied the log, or if the replica was copied, moved or truncated to an empty one. The answers then equal
  those of a restored disk with a diverged tail, whose election is R-41, so the partition waits, unless the longer log reaches the
  [last epoch that could commit](../../decisions/controller/log-comparison.md#the-last-epoch-that-could-commit).
  Expected to fail: `KnownElectionBugsTest.comparisonWithAnEmptiedLogOfUnknownEpochNeedsNoOperator`.
