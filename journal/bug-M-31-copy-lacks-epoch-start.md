# M-31: a copy from a stock leader does not learn where a compacted epoch starts (open)

**Found by:** a review of the fix of [D-8](bug-D-8-conversion-forgets-epochs.md).

**Symptom:** In the simulator, a former leader kept an uncommitted record and rejoined the ISR.

**Cause:** Stock's compaction removes an epoch's first batches, and Fetch carries no other trace of them. The copy takes the gap for the end of the
previous epoch. As leader, it misses a replica that diverged there. A stock follower does the same.

**What remains:** A follower of either kind that meets a gap after its end [copies the log again](bug-M-9-stock-follower-misses-tombstone.md). So its
uncommitted records must end exactly where the gap does, and no later record may be compacted. Logs that release 0.1.0 compacted or 0.2.0 converted
have the same limit.

**Not fixed:** Giving the gap to the later epoch would report truncations to consumers that never happened. An OffsetsForLeaderEpoch request at each
such gap would be exact for a copy, and has not been built.

**Test:** `KnownStorageBugsTest.copyFromAStockLeaderDetectsADivergenceInsideAGap`.
