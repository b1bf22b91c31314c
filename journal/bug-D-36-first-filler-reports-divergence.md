# D-36: the filler of a lost first segment made a follower truncate

**Found by:** an independent test of the fix of [D-33](bug-D-33-missing-first-segment-spreads.md).

**Symptom:** A stock follower that ended with the lost segment erased its last batch, which was the only copy. A Towline follower moved its records to strays.

**Cause:** The filler has the next segment's leader epoch at the last lost offset, so every earlier epoch seemed to end one offset too early.

**Fix:** The leader lets an earlier epoch end after that filler, as it does for a lost segment in the middle of a log.

**Test:** `ManualDirectoryChangesTest.reportsNoDivergenceToAFollowerThatEndsWithTheLostFirstSegments`.

**Cost:** A follower that has diverged within the lost offsets keeps its records there, since the leader has nothing to compare them with.

**Of the same kind:** The leader recognizes the filler as a segment of its own, so not once compaction has merged it, or in a replica that has copied it.
That is open: `ManualDirectoryChangesTest.reportsTheEndOfALostEpochAfterCompactionHasMergedItsFiller` is expected to fail.
