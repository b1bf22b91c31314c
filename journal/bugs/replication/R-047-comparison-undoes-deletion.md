# R-47: A log comparison undoes an acknowledged DeleteRecords

- **Found by:** an independent test of elections
- **Symptom:** A leader crashed with an uncommitted record, DeleteRecords succeeded on the others, and those crashed too. The former leader won, and served
  the deleted records. It needs no ELR, a minimum ISR of 1, or stock brokers.
- **Cause:** [R-29](R-029-deleted-records-return.md) discarded that log only if two complete Towline replicas were known, and otherwise elected it.
- **Fix:** A log does not win if a Towline replica that stayed in the ISR longer starts later. Two replicas that stayed longer decide
  ([R-51](R-051-offline-after-retention.md)). Each had every record that was committed before its departure, and a later commit is on two replicas that stayed as long.
  Otherwise the tail may be committed and the other disk restored, so the partition waits. An unclean election then takes the complete replica.
- **Test:** `LogComparisonTest.twoReplicasThatLeftTheIsrLaterKeepADeletionIfALeaderMayCommitAlone`, `.successorThatMissedTheDeletionTooIsNotElected`,
  `.waitsIfOneLogMissedADeletionAndTheOnlyCompleteOneMayHaveLostItsTail`, `.emptiedLogWinsOverAnEquallyLongOneThatMissedTheDeletion`,
  `.restoredLogWithAHigherStartOffsetDoesNotHideACommittedTail`
- **Cost:** That wait, also if retention has raised the start offset. It needs a single replica that stayed longer, or a controller failover that has erased the
  departures. Expected to fail: `KnownElectionBugsTest.comparisonAfterAMissedDeletionNeedsNoOperator`.
- **Second fix:** That wait ends if the [matched epochs](../../decisions/controller/matched-epoch.md) show that a later leader lacked the tail. It remains for replicas without them.
  Test: `MatchedEpochComparisonTest.longestLogThatMissedADeletionLoses`.
- **Rejected:** In a first attempt the winner kept its tail, and the controller's Fetch told it to adopt the highest start offset. That offset does
  not prove a deletion: stock and 0.2.0 take a lost first segment for one. The winner would then delete the only copy of those records.
- **Open:** If the replicas that start later are stock, the former leader still wins. They do not sync, so one power loss can take a committed
  tail from all of them, and electing one could lose it. They also apply retention on their own, so their start offsets differ in normal operation,
  and waiting would keep partitions offline after any crash of all brokers. No answer tells retention from DeleteRecords.
  Expected to fail: `KnownElectionBugsTest.comparisonKeepsADeletionOfStockReplicas`.
