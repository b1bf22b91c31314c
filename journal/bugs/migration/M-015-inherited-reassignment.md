# M-15: A reassignment that stock retargeted stays open

- **Found by:** an independent test of mixed clusters
- **Symptom:** Every replica was in sync, and it never completed.
- **Cause:** Stock listed one replica as both adding and removing, and only a later change of the partition completed it.
- **Fix:** A new active controller visits every reassigning partition, and does not wait for an addition that is also being removed.
- **Test:** `ReassignmentTest.completesAnInheritedReassignmentThatAddsAndRemovesOneReplica`
- **Cost:** None.
- **Same kind:** After [1] to [2] to [1,2], stock still lists 1 as removing. Every controller lists the replicas that it really removes last, so
  a Towline controller ends a removal that is not last while a replica is being added (`ReassignmentTest.retainsAReplicaThatAStockControllerStillListsAsRemoving`).
- **Open:** The target [2,1] has the same metadata as a move to [2], so no controller can recover it. And a stock controller that stays active until the copy
  has ended removes the replica itself, as in the case `inherited-reassignment` of `KnownBugsTest`, which is expected to fail.
