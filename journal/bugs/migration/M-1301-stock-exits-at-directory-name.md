# M-1301: stock exited at a directory's name after an approved rollback

- **Found by:** an independent test of upgrades and rollbacks. 0.4.0 has it.
- **Symptom:** Stock exited at every start on `t-0.1-stray.1-towline-delete`, or on `lost+found`.
- **Cause:** A redundant stray got a second suffix for its deletion, and stock strips only one. `towline checkpoint` neither completed deletions nor looked at names.
- **Fix:** The deletion's suffix replaces the stray's. `checkpoint` removes deleted logs, also those that earlier releases named, and refuses every other subdirectory that stock cannot parse, except the strays that the operator moves next.
- **Cost:** The command waits for the removal.
- **Test:** `DirectoryHandoverTest`, `BrokerRollbackCheckTest`.
