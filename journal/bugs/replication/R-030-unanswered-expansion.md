# R-30: An unanswered ISR expansion blocks writes under a stock controller

- **Found by:** an independent test of the fix of [R-4](R-004-delayed-isr-expansion.md), which caused it
- **Symptom:** With `min.insync.replicas=1`, `acks=all` waited until a failed follower returned.
- **Cause:** The leader counts a proposed member until the partition epoch rises, and a stock or 0.2.0 controller writes no record for an
  unchanged ISR of one. Forgetting the proposal would reopen R-4.
- **Fix:** After such an answer, the leader assigns its replica to the UNASSIGNED directory, which raises the epoch, and then reports the
  real directory again.
- **Test:** `ElectableReplicaTest.unansweredExpansionOfASingleMemberEndsUnderAStockController`
- **Cost:** Two metadata records. Below `metadata.version` 3.7, which has no directories, the wait remains: no other request of a
  broker raises that epoch, and the delayed copy becomes valid again when the follower is unfenced.
- **Expected to fail:** `KnownReplicationBugsTest.unansweredExpansionEndsUnderAStockControllerWithoutDirectories`.
