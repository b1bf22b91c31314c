# Q-27: a stock broker keeps lost metadata after a restore (partly open)

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** It was unfenced with discarded topics and leaders, and its partitions stayed offline.
- **Cause:** It truncates its log but not its snapshots. It then loads one that is later than the backup, and skips the new history's
  records at those offsets.
- **Fix:** The leader cannot see that snapshot, but sees a starting node whose log diverges where the epoch of a forced recovery begins.
  It adds INVALID_REQUEST to that divergence. Stock halts on it at every start, before it loads anything, until the operator moves its
  metadata log away. Towline ignores the error and truncates as before.
- **Test:** `ReplicationTest.haltsAStartingStockNodeWithRecordsThatAForcedRecoveryDiscarded` and `.truncatesOnTheResponseThatHaltsStock`.
- **Cost:** A stock broker without such a snapshot halts too, and a starting 0.2.0 broker waits. Both need the runbook's step.
- **Same kind:** An independent check found that the guard at first exempted voters, which survive in a static quorum, and that a stock
  leader has no such guard.

## Under a stock leader

- **Fix:** `quorum recover` writes a snapshot in its new epoch. A formatted voter copies that instead of the earlier log. As the leader,
  stock too then sends it to every node from before the recovery, and stock deletes its other snapshots when it installs one.
- **Test:** `RestoredMetadataTest.stockBrokerDropsLostMetadataUnderAFormattedStockLeader`.
- **Cost:** The command writes one or two snapshots. A running Towline broker that first reaches the new quorum under a formatted leader
  exits once ([Q-10](Q-010-snapshot-after-restore.md)).
- **Regression:** After a second restore, a starting broker whose log began with the first one's snapshot truncated to that snapshot for good.
  It now halts like any node with lost records (`ReplicationTest.haltsIfItsLeaderLacksTheEpochOfItsFirstSnapshot`).
- **Open:** A stock leader that still has the log from before the recovery: a controller that was not formatted, or was rolled back to stock
  afterwards, until retention deletes that log. The runbook therefore still removes the metadata log of every stock node.
- **Failed attempt:** Serving the earlier log to nobody, not even from the recovered controller, would cover that. On real processes, a running
  Towline broker that had lost nothing then exited at the recovery, as every one would. It cannot go on, because the snapshot does not show
  whether its records were kept. So each recovery by the runbook would stop all brokers, to protect against a skipped step of it.
- **Expected to fail:** `KnownRestoreBugsTest`.
