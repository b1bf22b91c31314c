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
- **Third fix:** The same test killed all brokers under a running controller and erased their witnesses. The first exit was fenced about 10 ms before
  the others were seen, so that replica left a full ISR and did not count. It cannot count afterwards: a leader that applied the change, committed
  without it and was then restored gives the same answers. So `BrokerExitDetector` now fences only after 100 ms, and once another broker has sent a
  heartbeat or every Towline broker has exited; it waits at most 1 s. The delay alone would be a race, since a process with a large heap
  closes its sockets late (`BrokerExitDetectorTest.fencesNoBrokerUntilAllThatWereKilledTogetherHaveExited`,
  `LeaderlessPartitionTest.partitionReturnsAfterACrashAndARebootOfAllBrokersUnderARunningController`).
  Brokers that crash over 100 ms apart can still leave the ISR in turn, and are then no longer in sync.
- **Cost:** A killed Towline broker's failover takes 100 to 120 ms longer, and up to 1 s if no other broker sends a heartbeat in that time,
  as with `towline.controller.suspicion.timeout.ms=0`. Directly after a controller failover, such an election waits for the new leader's first heartbeat.
- **Open:** A failover during the outage still costs the list without the ELR feature, or beside a stock controller. The comparison then needs
  every replica. Stock's format has no field for the list there, except the ISR, from which a stock successor would elect an emptied replica.
  Expected to fail: `KnownElectionBugsTest.twoCompleteReplicasSufficeAfterAFailoverWithoutTheElrFeature`.
