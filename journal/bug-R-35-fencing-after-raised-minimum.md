# R-35: A fencing after a raised minimum ISR makes a stock leader's missing follower eligible

- **Found by:** an independent test that checked client histories
- **Symptom:** A stock leader received a raised minimum and its follower's fencing together, and acknowledged a record alone. The follower
  was then elected from the ELR, and the record was truncated.
- **Cause:** Stock applies partitions before configs. The guard of [R-2](bug-R-2-raised-minimum-isr.md) covered only AlterPartition, not
  the changes that the controller makes itself.
- **Fix:** `PartitionChange.isCommitBlocked` decides for every change whether a replica outside the ISR may be eligible or complete. None
  may if the resulting leader is stock, and no heartbeat of it has passed the last change of that topic's minimum, or the activation.
- **Test:** `MinIsrChangeTest.stockLeaderWithAnEarlierMinimumLeavesNoOtherReplicaElectable` and `...Complete`
- **Cost:** For one heartbeat interval after such a change or a controller failover, a replica that leaves a stock leader's ISR does not
  become eligible. If that leader fails too, the partition waits for it.
- **Same kind:** A stock broker that is newly elected has the same gap, and the same rule covers it. Release 0.2.0 applies configs first.
- **Regression:** An independent check found that a change for any topic had this cost, and that a stock successor then elects the leader even
  with an empty disk. Changes now count for each topic (`.minimumOfAnotherTopicKeepsAStockLeadersFollowerEligible`).
- **Open:** That loss remains if the follower leaves within one heartbeat interval of a failover, or of a change of the topic's or the default
  minimum. The controller cannot tell whether the leader then commits alone, and an eligible follower would lose such records without any disk
  failure. Expected to fail: `KnownElectionBugsTest.followerThatLeavesAStockLeaderJustAfterAFailoverStaysEligible`.
