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

## A successor that has only offsets (fixed)

- **Found by:** [an independent test](../../checks/last-fixes-of-regressions.md) of the fix above. Release 0.4.0 has the bug too.
- **Symptom:** On 3.9.1, offsets were committed without a member under a share group's id. Towline served them, but after a rollback 4.4.0 listed the share group, returned no offsets and refused commits.
- **Cause:** Offsets outdated no record. The load hid the share group in memory and left its records in the log, where stock prefers them. By reading, the hidden group's session timers also ran, and wrote further records.
- **Fix:** Before it loads share groups, `GroupShard` outdates each one whose id has offsets, including pending ones. The usual repair then deletes it and writes the classic group. This replaces two special cases.
- **Cost:** The share group no longer returns when those offsets are deleted. The order of the records does not matter, since 0.4.0's hidden group could write after the offsets.
- **Other types:** Consumer and streams groups own the offsets of their id, so stock serves those with or without the former group. The open parts of T-1100 remain: each lacks a record, or has one that stock fails at.
- **Test:** `ReusedGroupIdTest.deletesAShareGroupWhoseSuccessorHasOnlyOffsets`, with and without a classic tombstone.

One node went through Towline, 3.9.1, Towline, compaction and 4.4.0, which had to return the offset and accept a commit. Each case ran once:

| Former group | On 3.9.1 | Before the fix | After it |
|---|---|---|---|
| Share | A member, a deletion and a commit | Fails | Passes |
| Share | Only a commit | Fails | Passes |
| Consumer or streams | Either | Not run | Passes |
