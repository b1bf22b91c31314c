# Q-27: a stock broker keeps lost metadata after a restore

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** It was unfenced with discarded topics and leaders, and its partitions stayed offline.
- **Cause:** It truncates its log but not its snapshots. It then loads one that is later than the backup, and skips the new history's
  records at those offsets.
- **Fix:** The leader cannot see that snapshot, but sees a starting node whose log diverges where the epoch of a forced recovery begins.
  It adds INVALID_REQUEST to that divergence. Stock halts on it at every start, before it loads anything, until the operator moves its
  metadata log away. Towline ignores the error and truncates as before.
- **Test:** `ReplicationTest.haltsAStartingStockNodeWithRecordsThatAForcedRecoveryDiscarded` and `.truncatesOnTheResponseThatHaltsStock`.
- **Cost:** A stock broker without such a snapshot halts too, and a starting 0.2.0 broker waits. Both need the runbook's step.
- **Same kind:** A stock leader has no such guard, so the runbook starts the recovered controller with Towline.
  The runbook also removes the metadata log of every stock node, since the leadership can move. An independent check found that, and
  that the guard at first exempted voters, which survive in a static quorum.
