# T-1191: Stock could not load the compacted repair of a former streams group (fixed; its limit is open)

- **Found by:** a rerun of an independent test's random operations on 200 group ids and three nodes, through 3.9.1, Towline, 3.9.1, Towline and 4.4.0, with compaction. No release has the bug.
- **Symptom:** `towline checkpoint` succeeded, but 4.4.0 failed to load one of 20 partitions of `__consumer_offsets` with "Group g34 is not a consumer group", in 2 of 2 runs.
- **Cause:** Compaction left an offset, the tombstones of former streams members, and the [repair](T-1100-second-swap-revives-groups.md) without its classic tombstone.
  Stock creates a group for the offset, and a member's tombstone turns that into a streams group. The repair's next record was a consumer group's tombstone.
  `StockGroupReplay` ignored offsets, so it predicted no failure.
- **Wrong guess:** a race between stock's load and its cleaner. The second run failed at the same group.
- **Fix:** The repair of a former streams group starts with that type's tombstones instead of a consumer group's. `StockGroupReplay` tracks the group of an offset, which converts to a consumer or streams group but not to a share group.
- **Cost:** `checkpoint` also keeps one entry for each group that has only offsets.
- **Limit:** Tombstones of members of two types after one surviving offset still fail on 4.4.0, and no later record helps. That is T-1100's open part about records that are already in the log. `checkpoint` now fails for them.
- **Test:** `ReusedGroupIdTest.writesARepairThatStockReplaysAfterCompaction`, and the two tests of the prediction that follow it.
  The case that showed the bug now has no difference on 4.4.0, in 2 of 2 runs. On the data of a failed run, `checkpoint` names exactly the partition at which 4.4.0 had failed.
- **Expected to fail:** `ReusedGroupIdTest.leavesALogThatStockReplaysAfterMembersOfTwoTypesAndCompaction`, for the limit.
