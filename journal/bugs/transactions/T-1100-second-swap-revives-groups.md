# T-1100: A second swap revived outdated groups (fixed; three parts are open)

- **Found by:** [an independent test](../../checks/operations-and-connectors.md) of operations and connectors.
- **Symptom:** After a rollback to 3.9.1, classic consumers used the ids of former KIP-848 groups. The next swap dropped a running member, and listed a deleted group again.
  The revived group's old time of change also expired offsets early, and 4.4.0 could not load what it then wrote.
- **Cause:** 3.9 skips the records of consumer, share and streams groups, and 4.0 those of streams groups, so neither writes their tombstones. A load chose among the types by a fixed priority.
- **Fix:** `GroupKeyIndex` applies one rule in the order of the log: a value, or the tombstone that deletes a group, outdates all earlier records of another type with that id. The load then writes their tombstones.
  `towline checkpoint` fails for a partition at which stock's replay would fail.
- **The order of the tombstones:** 4.4.0 fails at a tombstone of another type than the group that it holds. So `ReusedGroupId` deletes the present group, then the former one, and writes the present one again, in one batch.
  A shard below its minimum ISR does that at its next load. A group too large for a batch is never rewritten, and each load ignores the former records.
- **Cost:** A load keeps a second copy of each live key other than offsets', and `checkpoint` reads `__consumer_offsets` up to twice more. Neither was timed.
  It also erased the state of groups that 0.4.0 had revived. [T-1190](T-1190-upgrade-erases-share-positions.md) fixes that, and keeps a share group whose successor was deleted; the table below predates it.
- **Test:** `ReusedGroupIdTest`, for each pair of types. The case that showed the bug passes.

Random operations on 80 ids, compared before and after each swap of one combined node:

| Releases | Step | Before the fix | After it |
|---|---|---|---|
| 3.9.1, Towline, 3.9.1, Towline, 4.4.0 | Second swap | 29 groups differ | None |
| | Rollback to 4.4.0 | 42 are unavailable | None |
| Another seed, with compaction and `delete.retention.ms=1500` | Second swap | Not run | 1 group is revived |
| 4.0.2 and Towline three times, then 4.4.0 | Swaps | Not run | None differs; with that compaction, 1 is revived |
| | Rollback to 4.4.0 | Not run | 4.4.0 fails at exactly the 6 partitions that `checkpoint` names; with compaction, at none |
| 4.4.0 and Towline, with and without compaction | 10 steps | Not run | None differs |

Three swaps from 3.9.1 also showed a transactional offset that was deleted directly after its commit. One of them was repeated with a plain restart of 3.9.1, which showed it too.

## Open

- **A deletion that leaves no record.** 3.9 writes only the offsets' tombstones for a group that no member has joined, as OffsetDelete does, and any tombstone expires. The log then equals one without that deletion, so no load can tell.
  The former group returns without its offsets. Expected to fail: `ReusedGroupIdTest.revivesNoGroupWhoseDeletionLeftOnlyTombstonesOfOffsets`.
- **Records that are already in the log.** 4.4.0 fails at a consumer group that 4.0 has written over a streams group, and at the records of a group that 0.4.0 revived. No later record helps, only compaction.
  `ReusedGroupIdTest.predictsThatOnlyAStockReleaseWithStreamsGroupsFailsAtTheirSuccessor` shows the first. Expected to fail: `ReusedGroupIdTest.repairsTwoGroupTypesForStockBeforeCompaction`.
- **Hidden offsets on 4.0.** A change to the streams protocol deletes the classic group, as on stock. 4.0 skips the streams group, and returns no offsets without a group. A commit or a join creates one, with all offsets.
  Writing the offsets again at that change would cancel those of open transactions. Expected to fail: `KnownStreamsRollbackBugsTest.kafka40ListsTheOffsetsOfAFormerStreamsGroup`.
