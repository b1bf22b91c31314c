# R-21: Partitions stay offline after a power loss with one broker absent

- **Found by:** an independent test of suspected defects
- **Symptom:** Two formerly in-sync replicas did not suffice without the ELR feature, or after a controller failover.
- **Cause:** Only the active controller's memory knew the complete replicas. Without the feature, leadership also passed through dead
  brokers, each of which might have committed alone.
- **Fix:** While all controllers are Towline, a leaderless partition's `lastKnownElr` lists them after the last leader; a stock controller's
  registration cuts it back to one id. Without the feature, an ISR whose members are all silent stays leaderless until one sends a
  heartbeat, so each stays complete.
- **Test:** `LogComparisonTest.completeReplicasSurviveAFailoverUnlessAStockControllerRegisters`,
  `.electsAfterAPowerLossWithOneBrokerAbsentIfALeaderMayCommitAlone`
- **Cost:** Directly after a controller failover, such an election waits for the new leader's first heartbeat.
- **Same kind:** Open: a failover during the outage still costs the list without the ELR feature, or beside a stock controller. The
  comparison then needs every replica.
- **Expected to fail:** `KnownElectionBugsTest.twoCompleteReplicasSufficeAfterAFailoverWithoutTheElrFeature`.
