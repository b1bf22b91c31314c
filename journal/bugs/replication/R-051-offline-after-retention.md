# R-51: Retention keeps a partition offline after a power loss

- **Found by:** an independent check of the fix of [R-47](R-047-comparison-undoes-deletion.md), which caused it
- **Symptom:** A leader lost power with an uncommitted record, its successor's retention removed a segment, and the others lost power. The partition waited
  for an unclean election, although a complete Towline replica and a complete stock one agreed.
- **Cause:** Only Towline replicas counted toward the two that must lack the tail.
- **Fix:** Beside a complete Towline replica, the second may be stock. A loss then needs both a restored disk and a stock replica's unsynced tail.
- **Test:** `LogComparisonTest.completeTowlineReplicaAndAStockOneKeepADeletion`
- **Cost:** None within the guarantees.
- **Open:** If only one replica stayed in the ISR longer and the [matched epochs](../../decisions/controller/matched-epoch.md) do not decide, the wait of R-47 remains. Electing it could lose a committed record, electing the other could undo a
  DeleteRecords, and a start offset does not show its cause. Expected to fail: `KnownElectionBugsTest.comparisonAfterAMissedDeletionNeedsNoOperator`.
