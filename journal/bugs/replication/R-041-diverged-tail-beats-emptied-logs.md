# R-41: A diverged tail wins a comparison against emptied logs

- **Found by:** an independent test that checked client histories
- **Symptom:** Retention or DeleteRecords had emptied both in-sync logs. After a power loss, a former leader with a longer, diverged log was
  elected. It served deleted records, and an aborted transaction was committed.
- **Cause:** An empty log has no epoch, and `LogRanking` took its whole range for a prefix of every longer log.
- **Fix:** A log whose high watermark is below an emptied log's end wins only if it is longer and has a sign that it has not diverged: a record
  of the last leader's epoch, the high watermark of a log with the same last epoch, or being complete while the emptied one is not. It loses
  if it is not longer, or if its tail is provably uncommitted. Otherwise the partition waits, as in [R-8](R-008-diverged-tail-wins.md).
- **Test:** `LogComparisonTest.divergedTailDoesNotWinOverLogsThatRetentionHasEmptied`, `.completeLogWithAStaleHighWatermarkWinsOverTheEmptyLogOfANewReplica`
- **Cost:** That wait, if fewer than two complete replicas are known. The unclean election then takes the emptied log, unless the other is complete.
- **Same kind:** A longer log that has not diverged, but has missed a DeleteRecords: [R-29](R-029-deleted-records-return.md).
