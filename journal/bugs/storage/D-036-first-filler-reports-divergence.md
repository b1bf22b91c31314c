# D-36: the filler of a lost first segment made a follower truncate

**Found by:** an independent test of the fix of [D-33](D-033-missing-first-segment-spreads.md).

**Symptom:** A stock follower that ended with the lost segment erased its last batch, which was the only copy. A Towline follower moved its records to strays.

**Cause:** The filler has the next segment's leader epoch at the last lost offset, so every earlier epoch seemed to end one offset too early.

**Fix:** The fillers [keep the lost epoch starts](D-039-divergence-in-lost-segment.md), so compaction and copies keep them too. Only if none were saved, the leader lets an
earlier epoch end after the filler.

**Test:** `ManualDirectoryChangesTest`: `reportsNoDivergenceToAFollowerThatEndsWithTheLostFirstSegments` and `reportsTheEndOfALostEpochAfterCompactionHasMergedItsFiller`.

**Of the same kind:** [D-40](D-040-middle-filler-reports-divergence.md).
