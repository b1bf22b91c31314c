# R-53: After `quorum recover`, a former leader's tail undoes a DeleteRecords

- **Found by:** an independent check of the fix of [R-47](R-047-comparison-undoes-deletion.md)
- **Symptom:** A leader crashed with an uncommitted record, and DeleteRecords succeeded on the others. After a recovery it led, and served the deleted records.
- **Cause:** A recovery erases the ISR and the ELR, so no replica was known to have stayed in the ISR longer.
- **Fix:** A Towline replica that starts later also blocks that election if it may have stayed as long. Nothing shows that the tail is uncommitted, so the partition waits.
- **Test:** `LogComparisonTest.waitsIfOneLogMissedADeletionAndNoReplicaIsKnownToBeComplete`
- **Cost:** That wait, also after retention. The unclean election takes the longest log unless its broker is stopped.
