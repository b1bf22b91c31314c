# D-7: a slow move revived deleted keys and aborted records

**Found by:** independent tests of storage, replication, coordinators and request histories.

**Symptom:** After a move between directories that outlasted `delete.retention.ms`, a deleted key had its old value, and an aborted record
was read as committed.

**Cause:** The source's compaction removed a tombstone or marker that the copy had not reached, or the aborted range of records that the
copy had.

**Fix:** The source is not compacted during a move, in either role. Limiting compaction to the copy's end would not suffice, since the copy
adopts the source's aborted ranges.

**Test:** `TombstoneReplicationTest.keepsAKeyDeletedIfItsTombstoneExpiresDuringAMoveBetweenDirectories`.

**Cost:** A compacted log grows during its move, as on stock.

**Of the same kind:** A repair can install segments that another replica has compacted further. The copy starts again if any segment of the
source was replaced.

**Found by the test of this fix:** A follower that copied its leader's log again during a move kept the old value in the target. A restart
of the source now restarts the copy (`keepsAKeyDeletedIfAFollowerCopiesAgainDuringAMove`).
