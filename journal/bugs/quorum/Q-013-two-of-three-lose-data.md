# Q-13: two of three voters lose data, and the quorum elects (partly open)

- **Found by:** an independent test of suspected limits.
- **Symptom:** One disk was replaced and one restored during a reboot, or both were restored to before the swap. A commit was lost.
- **Cause:** In the second case the loader discarded the witnesses. In the first, the restored disk shows no sign.
- **Fix:** The second case is fixed with Q-1. The first equals a power loss with one replaced disk, which must resume without an operator,
  so it remains. See below.
- **Test:** `MetadataDirectoryTest.detectsRollbackToDirectoryThatStockWrote`, for the second case.
- **Cost:** None.
- **Same kind:** Two restored disks of three after a reboot.

## Why the first case has no fix

Let A be empty, and B and C end at offset n, all without witnesses. In one execution all lost power at n, and A's disk failed: one disk
fault, after which every node must catch up. In the other, A and B committed n + 1 before A's disk failed and B's was restored. The disks
and all messages are equal, so a quorum that elects in the first elects in the second. Waiting would not save the record either, because
no disk has it. An operator would have to run `quorum recover`, which discards it too. With [witnesses on another
device](../../../docs/design/quorum.md#the-witness) the executions differ, and the quorum waits.

**Expected to fail:** `KnownBugsTest`, case `replaced-and-restored-of-three`.
