# R-35: A fencing after a raised minimum ISR makes a stock leader's missing follower eligible

- **Found by:** an independent test that checked client histories
- **Symptom:** A stock leader received a raised minimum and its follower's fencing together, and acknowledged a record alone. The follower
  was then elected from the ELR, and the record was truncated.
- **Cause:** Stock applies partitions before configs. The guard of [R-2](R-002-raised-minimum-isr.md) covered only AlterPartition, not
  the changes that the controller makes itself.
- **First fix:** No replica outside the ISR was eligible or complete if the resulting leader was stock, and no heartbeat of it had passed the
  last change of that topic's minimum, or the activation (`PartitionChange.isCommitBlocked`).
- **Regression:** An independent check found that a stock successor then elects that leader even with an empty disk.
- **Fix:** Such a broker does not lead beside eligible replicas. Another member is elected, or none until its next heartbeat, so nothing
  commits and the ELR keeps its members. The first fix remains for topics that allow unclean elections.
- **Test:** `MinIsrChangeTest.stockBrokerLeadsBelowTheMinimumOnlyOnceItHasAppliedIt`, `.followerThatLeavesAStockLeaderJustAfterAFailoverStaysEligible`,
  `.eligibleStockBrokerIsElectedOnlyOnceItHasAppliedTheMinimum`, `.minimumOfAnotherTopicKeepsAStockLeadersFollowerEligible`
- **Cost:** A stock broker's partition that falls below its minimum within a heartbeat interval of such a change or a controller failover has
  no leader until that heartbeat. For a stock successor in that time, see [R-44](R-044-deferred-election-at-handover.md).
- **Rejected:** Keeping the fenced follower in the ISR until that heartbeat. If the leader then failed, a stock controller would wait for
  the follower, although the leader is eligible.
- **Same kind:** A stock broker that is newly elected has the same gap, and the same rule covers it. Release 0.2.0 applies configs first.
