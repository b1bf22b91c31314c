# Q-10: a paused broker loads the new history and deletes the only copy

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** After a restore of the quorum, a running broker replaced its metadata with a snapshot, and deleted a replica that the
  restored metadata did not assign to it.
- **Cause:** A snapshot was compared with the log by epoch first, and had no check like that of a truncation.
- **Fix:** A snapshot below the committed offset halts the node as a truncation does. So does, once, a snapshot at least 1,000 epochs after
  the log of a node that has applied records; its next start keeps such replicas as strays.
- **Test:** `ReplicationTest.haltsInsteadOfLoadingSnapshotBelowCommittedRecords` and
  `.haltsInsteadOfLoadingSnapshotFromAfterForcedRecovery`.
- **Cost:** A running node that needs a snapshot after a recovery restarts once, even if it had lost nothing.
- **Same kind:** A second restore of one backup within 1,000 s is fewer epochs away, so only the first check applies to it.
