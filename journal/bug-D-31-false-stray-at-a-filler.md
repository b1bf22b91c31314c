# D-31: a follower reports lost records at a gap that stock has compacted (open)

**Found by:** an independent test of the storage fixes.

**Symptom:** After an ordinary swap of its leader, a follower that was behind logs "loses committed records" and keeps a permanent stray. The served data is right.

**Cause:** A conversion puts a filler into a compaction gap between two segments, and a follower takes every filler for a segment that its leader may have lost.

**Not fixed:** Stock's files are the same after a compaction and after the deletion of a compacted segment with its indexes. In the second case the stray can be the only
copy of committed records, so it stays. The filler says that the conversion assumed a compaction, which [M-9](bug-M-9-stock-follower-misses-tombstone.md) needs.

**Test:** `KnownStorageBugsTest.followerKeepsNoStrayForAGapThatStockHasCompacted`.
