# T-751: a share group at the log's start skips the records that replace lost ones

- **Found by:** an independent test of [T-385](T-385-position-in-former-log.md)'s fix.
- **Symptom:** retention or DeleteRecords emptied a partition at offset 10, and the group moved there. After an unclean election of a replica that ended at 5, new records and a restart, the group never got offsets 5 to 9.
- **Cause:** the log had no epoch below the position, so the write had none, and it cleared the stored ones.
- **Fix:** such a write has the log's first epoch, as an upper bound of the deleted records' epochs. A log with a later epoch below the position has replaced them.
- **Cost:** one write when a leader first loads such a state.
- **Test:** `FormerLogsTest.findsALossBelowAPositionAtTheLogStart`.

## After a restart of the emptied log's leader

- **Found by:** an independent test of the fix above.
- **Symptom:** the group still skipped records in 62 and 53 of 90 partitions.
- **Cause:** epochs come only from batches, so an emptied log has none after a restart, and the write again had none.
- **Fix:** the current leader epoch is then the upper bound.
- **Test:** `FormerLogsTest.findsALossBelowThePositionInAnEmptiedLogWithoutEpochs`.
- **Rerun:** no partition skipped or repeated a record (one run).

## After two alternating elections

- **Found by:** reading the fix above.
- **Symptom:** the group skipped the records that a second unclean election restored, if their offsets were deleted after the first.
- **Cause:** an upper bound does not show a diverged log whose epochs are all older, and each write replaced the stored epochs with those that the log still had.
- **Fix:** a leader [retains the epochs of deleted records](../../decisions/coordinators/share-log-epochs.md#deleted-records).
- **Test:** in `FormerLogsTest`, `findsThatAnOlderLogHasReplacedDeletedRecords`, which now starts from the group's earlier state, and `skipsNoRecordOfADivergedLogAndRepeatsNoneOfTheSameLogAfterDeletions`.
