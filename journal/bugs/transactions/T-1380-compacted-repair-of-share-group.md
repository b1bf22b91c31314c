# T-1380: Stock could not load the compacted repair of a former share group (fixed; one part is open)

- **Found by:** an independent test of the fixes of [T-1190](T-1190-upgrade-erases-share-positions.md) and [T-1191](T-1191-compacted-repair-of-streams-group.md). No release has the bug.
- **Symptom:** `towline checkpoint` succeeded and 4.4.0 served every group. After its compaction and a restart, it failed with "Group X is not a share group", and served no group of that partition.
- **Cause:** Stock creates a group for an offset, and fails at a share group's tombstone while it holds that group. The [repair](T-1100-second-swap-revives-groups.md) starts with three tombstones that delete it.
  A later KIP-848 group superseded all three, so compaction left an offset followed by the share group's tombstones.
- **Fix:** `GroupShard` writes the id's committed offsets again after each repair, of any type. A compaction that drops a tombstone of the repair for a later group also drops the earlier offsets, so stock holds no group there.
  By reading, that also removes T-1191's limit for tombstones that precede a repair.
- **Rejected:** Starting the repair with both a consumer and a streams group's tombstones. Later groups of both types supersede those too.
- **Cost:** One record for each offset of a repaired id, once. Commit times, and so expiry, are unchanged.
- **Test:** `ReusedGroupIdTest.writesARepairThatStockReplaysAfterAnyLaterGroupsAndCompaction` has 704 histories: the former type, its successor and three later groups, with each end of compaction after the repair.
  `StockGroupReplay` must load each one that it loads without the former group and the repair. By that model, stock alone fails after some repeated changes between the consumer and streams types.

## Open

An offset still precedes the repair until its next commit in two cases. `checkpoint` fails only once compaction has produced the failure.

- **An open transaction has it at the repair.** Writing it again would cancel the transaction's value. Expected to fail: `ReusedGroupIdTest.writesARepairThatStockReplaysAfterTheOffsetOfAnOpenTransaction`.
- **The offsets need a second batch, and the coordinator fails before that is replicated.** The next load finds nothing to repair. This is by reading.
