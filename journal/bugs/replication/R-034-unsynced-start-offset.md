# R-34: DeleteRecords was acknowledged before the followers had synced it

**Found by:** an independent test that checked clients' histories.

**Symptom:** After a power loss, two followers won the log comparison and served the deleted records.

**Cause:** A follower's next fetch waited until its appends were durable, but reported a new start offset at once.

**Fix:** It also waits until that offset is durable, since the fix of [R-29](R-029-deleted-records-return.md).

**Test:** `RetentionTest.countsAFollowersStartOffsetOnlyOnceItIsDurable`.

**Cost:** A follower's fetches from one leader pause for one sync after a deletion.
