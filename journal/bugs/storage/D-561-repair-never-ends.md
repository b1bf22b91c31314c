# D-561: a repair never ended beside a peer's damage or frequent compaction

- **Found by:** an independent test of the data path's fixes.
- **Symptom:** with one flipped bit in each replica, none was repaired within 45 s. With a pass every 2 s, a log of 300 MB was not repaired within 60 s. No release had this bug.
- **Cause:** the fix of [D-300](D-300-repair-mixes-compactions.md) read the peer's log before and after the damage, and required that none of it changed.
- **Fix:** an exact repair reads only the lost batches, and took 1.4 s in the second case. Any other needs only the copied ranges unchanged, and reads the peer's earlier batches only above the local `cleanOffset` or for a lost marker.
- **Cost:** each attempt first writes up to one segment per peer to try the exact repair.
- **Open:** two repairs still wait for each other if neither is exact, no third replica is intact, and each needs the other's damaged range. One replica's lost batch may have the tombstone of a value in the other's, so neither can decide.
- **Test:** `CompactedRepairTest.repairsReplicasThatHaveDifferentDamage` and `.completesWhileThePeerCompactsOtherBatches`. `.repairsReplicasThatNeedEachOthersLostBatches` shows the open case.
