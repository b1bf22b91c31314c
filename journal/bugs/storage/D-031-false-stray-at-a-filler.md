# D-31: a follower reports lost records at a gap that stock has compacted (partly open)

**Found by:** an independent test of the storage fixes.

**Symptom:** After an ordinary swap of its leader, a follower that was behind logs "loses committed records" and keeps a permanent stray. The served data is right.

**Cause:** A conversion puts a filler into a compaction gap between two segments, and a follower takes every filler for a segment that its leader may have lost.

**Fix:** A filler that the conversion attributes to compaction starts an ordinary new copy. If the former log extends into such a gap, its keys are
[compared](D-034-stray-removed-under-stock-leader.md) with the new copy before its stray is removed. `TombstoneReplicationTest.keepsNoStrayForAGapThatStockHasCompacted`.

**Why the rest has no fix:** Stock's files are the same after a compaction and after the deletion of a compacted segment with its indexes. Take a value in that gap, whose
key has no later record on the leader. Either its tombstone has expired, or the stray is its only copy. So the stray stays, and the error says that the leader may lack records.
Since any log may descend from one of stock, that holds [under every leader](D-034-stray-removed-under-stock-leader.md).

**Test:** `KnownStorageBugsTest.followerThatHasADeletedKeyInAGapThatStockHasCompactedKeepsNoStray` and `TombstoneReplicationTest.keepsNoStrayForAValueWhoseTombstoneATowlineLeaderHasExpired`.
