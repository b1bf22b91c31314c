# R-31: Stopping the last in-sync replica loses its `acks=1` backlog

- **Found by:** an independent test of the fix of [R-7](R-007-automatic-minimum-isr.md), which exposed it on two-replica topics
- **Symptom:** With default settings, 1 of 21 acknowledged records remained after a rolling restart.
- **Cause:** Below the minimum ISR, a lagging replica stays eligible, and a controlled shutdown elected it.
- **Fix:** A stopping leader acknowledges `acks=1` only up to the high watermark. Its heartbeats name the topics in which it has
  acknowledged more, as extra ids in `offlineLogDirs`, which other controllers ignore. Where that leaves at most one ISR member, below the
  minimum, the controller marks the partition as RECOVERING. While the last ISR member of a marked partition is eligible, it elects no other
  replica. The mark survives failovers and restarts, and ends with the leader's next AlterPartition or its crash.
- **Regressions:** An independent check found two in the first fix. It counted inherited `acks=all` records as a backlog, so an orderly stop of
  a cluster left a topic waiting for the last broker. It also removed the others from the ELR, so a stock successor elected the last leader with
  an empty disk, and every `acks=all` record was lost.
- **Further gaps:** Another check found three. The mark outlasted the leader's return, so its later crash left the partition offline beside an
  eligible replica. A restarted process did not report its predecessor's backlog; it now counts every record that it finds above the high watermark.
  After the minimum was lowered and restored, the first id of `lastKnownElr` was a lagging replica's, which then got the mark; the last leader now stays first.
- **Test:** `LeaderElectionTest.crashOfALeaderThatHasReturnedWithItsBacklogElectsAnEligibleReplica`,
  `MinIsrChangeTest.loweredAndRestoredMinimumKeepsTheBacklogOfTheLastLeader`, `ElectableReplicaTest.restartedLeaderReportsTheBacklogOfItsPreviousProcess`,
  `LeaderElectionTest.shutdownOfTheLastInSyncReplicaKeepsItsBacklog`, `.backlogKeepsTheOthersEligibleForTheLossOfItsDisk`,
  `.shutdownBelowTheMinimumIsrKeepsTheBacklogThatASuccessorInherits`, `ElectableReplicaTest.stoppingLeaderReportsItsBacklogAndAddsNoneToIt`,
  `.onlyRecordsAcknowledgedWithAcksOneAreABacklogInALaterEpoch`
- **Cost:** Such a partition is offline until that broker returns or is unregistered, or until an unclean election. `acks=1` has the latency of
  replication during a shutdown. A leader that starts and stops without reaching its minimum ISR is also awaited for an uncommitted `acks=all`
  tail, or if a crash has left its saved high watermark behind.
- **Same kind:** A crash of that leader still elects from the ELR, which keeps `acks=all` records fetchable. A stock or 0.2.0 leader reports
  no backlog (expected to fail: `KnownMixedClusterBugsTest.shutdownOfALeaderThatReportsNoBacklogKeepsItsBacklog`). With a minimum of 3 or more,
  an ISR of two has no mark.
- **Open:** A stock or 0.2.0 controller ignores the report and the mark, and elects the lagging replica, as in an all-stock cluster. Only its
  removal from the ELR prevents that, which is the second regression. Expected to fail: `KnownElectionBugsTest.stockSuccessorKeepsABacklog`.
