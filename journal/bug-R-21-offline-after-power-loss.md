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
- **Second fix:** A test of client histories found that with the ELR feature the absent broker was still elected until its lease ended, which
  cleared `lastKnownElr`. Silent members now wait for a heartbeat there too, also under the next active controller
  (`.absentBrokerIsNotElectedAfterAPowerLossSoThatFailoversKeepTheCompleteReplicas`).
- **Cost:** Directly after a controller failover, such an election waits for the new leader's first heartbeat.
- **Open:** A failover during the outage still costs the list without the ELR feature, or beside a stock controller. The comparison then needs
  every replica. Stock's format has no field for the list there, except the ISR, from which a stock successor would elect an emptied replica.
  Expected to fail: `KnownElectionBugsTest.twoCompleteReplicasSufficeAfterAFailoverWithoutTheElrFeature`.
- **Open:** If all brokers are killed under a running controller and lose their witnesses, the first exit is fenced about 10 ms before the others
  are seen. That replica leaves a full ISR, which may commit without it in that time, so it does not count. Delaying each fencing, as for stock
  brokers, would narrow the race and add that delay to every failover; it was not tried.
  Expected to fail: `KnownElectionBugsTest.firstBrokerToBeFencedInACrashOfAllBrokersCountsAsComplete`.
