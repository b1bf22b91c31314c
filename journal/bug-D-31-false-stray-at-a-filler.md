# D-31: a follower reports lost records at a gap that stock has compacted (open)

**Found by:** an independent test of the storage fixes.

**Symptom:** After an ordinary swap of its leader, a follower that was behind logs "loses committed records" and keeps a permanent stray. The served data is right.

**Cause:** A conversion puts a filler into a compaction gap between two segments, and a follower takes every filler for a segment that its leader may have lost.

**Fix:** A filler that the conversion attributes to compaction starts an ordinary new copy. Its stray is removed unless the former log extends into such a gap, and
the error then says only that the leader may lack records. `TombstoneReplicationTest.keepsNoStrayForAGapAfterItsEndThatStockHasCompacted`.

**Why the rest has no fix:** Stock's files are the same after a compaction and after the deletion of a compacted segment with its indexes. Take a value in that gap, whose
key has no later record on the leader. Either its tombstone has expired, or the stray is its only copy. So the stray stays, until the leader's first compaction has merged the filler.
Comparing the keys would remove the strays that have no such value, at the price of a second compactor on the path that deletes evidence.

**Test:** `KnownStorageBugsTest.followerThatHasRecordsInAGapThatStockHasCompactedKeepsNoStray`.
