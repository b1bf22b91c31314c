# R-38: Changing the minimum ISR keeps a leaderless partition offline

- **Found by:** an independent test that checked client histories
- **Symptom:** The last leader returned with a verified disk, and was not elected.
- **Cause:** A ClearElrRecord also clears the leaderless partitions of its topic, which commit nothing under any minimum.
- **Fix:** The controller remembers their eligible replicas, and writes the ELRs again in steps of 1,000 partitions. With a minimum of 1
  it lists only the last leader, because a stock controller would keep the other members after an election. Those stay eligible in memory.
- **Test:** `MinIsrChangeTest.leaderlessPartitionKeepsItsEligibleReplicas`,
  `.minimumOfOneListsOnlyTheLastLeaderAndAnUncleanRestartEndsTheOthersEligibility`
- **Cost:** One record for each such partition.
- **Same kind:** After a controller failover, a replica that the ELR does not list needs a log comparison, as if the minimum had always been 1.
