# Q-1: an old witness truncates an intact log

- **Found by:** an independent test of leads from code reading.
- **Symptom:** A voter that returned to a former host, or was upgraded a second time, reported damage and truncated committed records.
- **Cause:** `EpochAudit` took the epoch of the witness's log end as an upper bound. A witness that has missed a run is only a lower bound.
- **Fix:** `DirectoryLoader` passes only a witness that has seen every run to the log and to the audit. An outdated one can still prove a
  rollback, and its log end is raised before it is trusted again.
- **Test:** `OutdatedWitnessTest.witnessOfFormerHostDoesNotTruncateTheLog`.
- **Cost:** None.
- **Same kind:** After a run of stock, the witness was discarded instead of serving as a lower bound, which hid the restore of a copy from
  before the swap (part of Q-13). `MetadataDirectoryTest.detectsRollbackToDirectoryThatStockWrote` covers that.
