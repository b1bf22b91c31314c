# T-1190: The upgrade from 0.4.0 erased a live share group's positions (fixed)

- **Found by:** an independent test of the fix of [T-1100](T-1100-second-swap-revives-groups.md). No release has the bug.
- **Symptom:** A classic group used a share group's id on 3.9.1, and was deleted. Release 0.4.0 then served the share group again. After the upgrade it had no positions, and skipped two records. Nothing was logged.
- **Cause:** The classic tombstone outdated the record of the initialized partitions, which 0.4.0 never wrote again. The load deleted it, so the next join replaced the state.
  A streams group lost its topology in the same way, and with it the whole group, and a member its subscription. A classic group is one record, and offsets are never outdated.
- **Fix:** In `GroupKeyIndex`, a later value of the same type restores the group's epoch, partitions, topology and regular expressions, and all records of the member that it names.
  0.4.0 can also list and describe a share group without a write, so one with partitions is restored whenever its id has no other group. The load writes the restored records again, and logs each id.
- **Not restored:** A member without a later record must join again: stock may have started a new group, whose members own its partitions. The target epoch is recomputed.
- **Cost:** Deleting a classic group on 3.9 does not delete the share group of that id, although 4.4.0's replay would. If the id still has a group of another type at the load, the share group is deleted, and a later one starts at `share.auto.offset.reset`.
- **Test:** `ReusedGroupIdTest.keepsThePartitionsOfAShareGroupWhoseSuccessorWasDeleted`, `keepsTheTopologyOfAStreamsGroupThatWasServedAgain` and `keepsTheSubscriptionOfAMemberThatWasServedAgain`.
  The case that showed the bug passes. So does one in which 0.4.0 only lists the group, and 4.4.0 continues at the right position after both.
- **Open,** by [an independent test](../../checks/last-fixes-of-regressions.md): if the successor has only offsets, the share group's records are ignored and never deleted. After a rollback, 4.4.0 then serves the share group and hides those offsets, as it does after 0.4.0.
  Left to try: write the share group's tombstones there, and then the classic group. `ReusedGroupIdTest.deletesAShareGroupWhoseSuccessorHasOnlyOffsets` is expected to fail.
