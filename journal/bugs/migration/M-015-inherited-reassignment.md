# M-15: A reassignment that stock retargeted stays open

- **Found by:** an independent test of mixed clusters
- **Symptom:** Every replica was in sync, and it never completed.
- **Cause:** Stock listed one replica as both adding and removing, and only a later change of the partition completed it.
- **Fix:** A new active controller visits every reassigning partition, and does not wait for an addition that is also being removed.
- **Test:** `ReassignmentTest.completesAnInheritedReassignmentThatAddsAndRemovesOneReplica`
- **Cost:** None.
- **Same kind:** After [1] to [2] to [1,2], stock still lists 1 as removing. The metadata then equals that of a move to [2], so no
  controller can recover the target. Expected to fail: `KnownBugsTest`, case `inherited-reassignment`.
