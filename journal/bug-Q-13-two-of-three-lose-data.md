# Q-13: two of three voters lose data, and the quorum elects (partly open)

- **Found by:** an independent test of suspected limits.
- **Symptom:** One disk was replaced and one restored during a reboot, or both were restored to before the swap. A commit was lost.
- **Cause:** In the second case the loader discarded the witnesses. In the first, the restored disk shows no sign.
- **Fix:** The second case is fixed with Q-1. The first equals a power loss with one replaced disk, which must resume without an operator,
  so it remains.
- **Test:** `MetadataDirectoryTest.detectsRollbackToDirectoryThatStockWrote`, for the second case.
- **Cost:** None.
- **Same kind:** Two restored disks of three after a reboot.
