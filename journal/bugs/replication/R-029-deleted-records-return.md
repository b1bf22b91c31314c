# R-29: Deleted records return after an election

- **Found by:** an independent test that checked client histories
- **Symptom:** A replica that was down during DeleteRecords was elected and served the deleted records.
- **Cause:** Logs with equal ends were ranked by assignment order.
- **Fix:** The higher start offset wins among them.
- **Second fix:** A member of the ELR is elected without a comparison. DeleteRecords now succeeds only once every electable replica has
  synced the new start offset: the ISR, and below the minimum ISR all replicas. A follower joins the ISR only with that offset. A leader that
  adopted its followers' start offsets instead would spread the local retention of stock and 0.2.0 followers.
- **Third fix:** A later test found that a former leader with an uncommitted tail won the comparison with its lower start offset. If the latest
  log is not complete and a complete one starts later, two complete Towline replicas now decide alone. Stock replicas do not, since one power
  loss can take a committed tail from both. For fewer than two, see [R-47](R-047-comparison-undoes-deletion.md).
- **Test:** `LogComparisonTest.uncommittedTailOfAFormerLeaderDoesNotUndoADeletion`, `LogComparisonTest.higherStartOffsetWinsAmongEqualLogs`, `ElectableReplicaTest.deletionWaitsForAFencedReplicaThatIsEligible`,
  `.followerJoinsOnlyWithTheLeadersStartOffset`, `.deletionWaitsUntilTheStartOffsetIsDurable`
- **Cost:** Below the minimum ISR, DeleteRecords gets REQUEST_TIMED_OUT, although the leader deletes the records. A follower's fetch waits for
  one sync after its start offset has risen.
- **Regression:** An independent check found that the wait for a fenced replica made the client's call time out for every partition of that
  leader. The response no longer waits for it (`.deletionThatNeedsAFencedReplicaFailsBeforeItsTimeout`).
- **Same kind:** The response did not wait for any sync, so a crash could undo it. That is fixed too. A stock leader keeps stock's rule.
