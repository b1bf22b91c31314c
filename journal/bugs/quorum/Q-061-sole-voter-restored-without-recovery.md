# Q-61: the manual restored a sole voter without `quorum recover`

- **Found by:** an independent test of operations.
- **Symptom:** the restored quorum looked healthy. Retention deleted records by a former value, and every Produce closed its connection.
- **Cause:** the manual's step for one controller also read as that for a sole voter. A broker then led in an epoch below that of its log.
- **Fix:** the manual sends a sole voter through `quorum recover`, which raises the epochs and pauses retention. A broker leads in no such epoch, and logs that step.
- **Test:** `OutdatedLeaderEpochTest`; `RestoredMetadataTest` runs the procedure.
- **Cost:** such a partition also serves no reads until the recovery.
- **Of the same kind:** a log without a later epoch shows nothing. Its broker has exited with `Cannot truncate committed records` by then, and the manual now names the recovery there.

## Compaction by the backup's policy

The refused replica still compacted by the backup's `cleanup.policy`: on real processes, 3 of 8 records remained. Only retention had required a role.
Both now ask [one guard](../../decisions/platform/broker-assembly.md), which requires a role whose epoch is not below the log's, also of a follower. All 8 records remain.
Test: `OutdatedLeaderEpochTest.compactsNothingInAnEpochBelowThatOfItsLog`. Like the refusal to lead, the guard ends once elections have raised the epoch to the log's.
