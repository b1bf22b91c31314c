# M-724: stock exited at a feature level that it fetched after an approved rollback

- **Found by:** an independent test of recent fixes.
- **Symptom:** `share.version` was enabled and disabled while a controller was down. `towline checkpoint` approved its rollback, and 4.0.2 exited at every start.
- **Cause:** The check of [M-441](M-441-rollback-after-share-groups.md) read only the local log.
- **Fix:** On a controller it continues with what the leader would send from the end of that log, or from the snapshot if the end has diverged.
- **Cost:** Before a rollback to 3.9 or 4.0, the command reads from the quorum. Without a leader it waits 5 s and warns, because a rollback must also work then.
- **Test:** `FeatureRollbackTest.refusesAControllerThatWouldFetchAFormerLevel`.
