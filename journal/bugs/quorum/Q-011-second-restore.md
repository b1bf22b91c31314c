# Q-11: restoring one backup twice reuses epochs

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** A broker kept the first restore's records at the second one's offsets. Another deleted the only copy of a replica.
- **Cause:** The quorum epoch derived from the backup alone. The leader epochs of two restores differ only by the seconds between them,
  which a broker took for a reassignment.
- **Fix:** The quorum epoch derives from the clock too, also after an earlier recovery.
  At its start, a broker deletes no replica of a partition with such an epoch.
- **Test:** `RecoveryPlanTest`, `ManualDirectoryChangesTest.keepsAnUnassignedReplicaAfterASecondRestoreOfOneBackup`.
- **Cost:** After a recovery the quorum epoch is in the millions, and a replica that is moved while its broker is down becomes a stray.
- **Same kind:** [U-3](../other/U-003-recovery-reuses-counters.md).
