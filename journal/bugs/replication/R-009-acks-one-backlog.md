# R-9: A planned election deletes an `acks=1` backlog

- **Found by:** an independent test of replication
- **Symptom:** After the move of a single replica, or the return of a preferred leader, up to 250 of 300 acknowledged records were gone,
  although no leader had failed.
- **Cause:** Below the minimum ISR the high watermark stands still, and a follower joined the ISR at that offset.
- **Fix:** Below the minimum ISR, and while a reassignment removes the leader, a follower joins only with every record that `acks=1` has
  acknowledged. So that it can, `acks=1` then waits for a follower that has caught up within the last second or is proposed.
- **Second fix:** An independent check found that a move which adds two replicas elected the one that had joined first and then lagged.
  While a reassignment removes the leader, `acks=1` now waits for the whole ISR.
- **Third fix:** A reassignment that added no replica, a new target or a cancellation removed the leader before it knew. The controller now
  waits for that leader's AlterPartition, which it sends once its ISR has every acknowledged record. A broker announces this by the
  feature `towline.leader.handover` in its registration, because 0.2.0 would never send that request.
- **Fourth fix:** A test of client histories found that SIGTERM moved the leadership to an ISR member that had stalled for 2 s. A stopping
  broker now waits up to 5 s until its partitions that have their minimum ISR have committed its `acks=1` records.
- **Test:** `ControlledShutdownTest`, `ReassignmentTest.removesALeaderOnlyAtItsProposal`, `.cancellationRemovesAnAddedLeaderOnlyAtItsProposal`,
  `ElectableReplicaTest.leaderApprovesItsRemovalOnceItsIsrHasItsBacklog`,
  `ElectableReplicaTest.leaderThatIsBeingRemovedAcknowledgesOnlyWhatItsIsrHas`,
  `ElectableReplicaTest.followerJoinsBelowTheMinimumIsrOnlyWithEveryAcknowledgedRecord`
- **Cost:** `acks=1` has the latency of replication while such a follower joins. `acks=all` resumes only once the backlog is copied.
  Removing a leader takes one more metadata record, and a stock controller logs a warning about the unknown feature. A cancellation that
  would remove the leader is refused while an original replica is out of sync (`.refusesACancellationThatRemovesTheLeaderWithoutAHandover`).
- **Regression:** An independent check found that a stock successor never completed a cancellation that listed the leader as both adding and
  removing. It is now only removing, and a cancellation gets NO_REASSIGNMENT_IN_PROGRESS while only the handover remains, as on stock.
- **Same kind:** The other planned elections lost the `acks=1` records that the new leader had not fetched ([R-340](R-340-return-loses-acks-one.md)).
  A stock or 0.2.0 controller removes a leader at once, and a
  stock leader admits followers by its own rule. For a shutdown, see [R-31](R-031-shutdown-elects-eligible-replica.md).
- **Open:** A stock or 0.2.0 leader acknowledges `acks=1` until it applies the record that deposes it, and then serves no follower. No request
  makes it stop earlier, so no controller can find a moment at which a successor has every record.
  `KnownMixedClusterBugsTest.removalOfALeaderWithoutTheHandoverFeatureKeepsItsBacklog` is expected to fail.
- **Open:** If an original replica fails before the handover, a repeated cancellation cancels the leader's removal, and the partition keeps that
  replica too. Its metadata equals that of a requested removal of the leader, whose cancellation must succeed. No record is lost. A mark in the order of the replicas
  was undone ([M-1141](../migration/M-1141-inherited-removal-cannot-be-cancelled.md)).
  `ReassignmentTest.repeatedCancellationAfterAnOriginalReplicaHasFailedKeepsTheFirst` is expected to fail.
