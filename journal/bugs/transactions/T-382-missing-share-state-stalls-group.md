# T-382: a share group whose state is missing stalls without an error

- **Found by:** an independent test of the lifecycle.
- **Symptom:** after the restore of a backup that predates `__share_group_state`, consumers got no record and no error.
- **Cause:** the group listed its partitions as initialized, and their leaders repeated the read of the missing state without end.
- **Fix:** `ShareStateVerifier` reads the summaries of a group's partitions at the first heartbeat after a load and then every 30 s, and creates missing state at offset 0. In the opposite case, in which the group's log has lost the state's epoch, members continue from that state.
- **Cost:** one summary for each partition of a group with members every 30 s. The group gets its retained records again.
- **Test:** `ShareGroupTest.restartsAMissingStateAtOffsetZero` and `continuesFromAStateWithAHigherEpochAndCanResetIt`.
