# D-560: a repair removed intact records that its peer had lost

- **Found by:** an independent test of the data path's fixes.
- **Symptom:** after one flipped bit, a leader served 160 of 201 keys, because a stock peer had lost a segment. After an unclean election it served 181, because the peer had compacted values for records that it then truncated. No release had this bug.
- **Cause:** the fix of [D-300](D-300-repair-mixes-compactions.md) took every gap of the peer for a valid compaction.
- **Fix:** a repair restores the lost bytes if the damaged file identifies them. Otherwise it removes only what a lost tombstone or marker can explain, and refuses a peer that lacks more ([the decision](../../decisions/storage/segment-repair.md)).
- **Cost:** a repair that takes a peer's gaps leaves a stray of each replaced segment, and waits for that space. A log whose only peer is refused stays unreadable at the damage. Expected to fail: `CompactedRepairTest.repairsALostTombstoneFromAnIntactPeerWithUnreliableGaps`.
- **Test:** `CompactedRepairTest`, from `keepsTheValuesOfASegmentThatThePeerHasLost` on. `savesAStrayBeforeItRemovesAValueThatTheOnlyPeerLacks` shows the open case.

## A peer that lacks only a few keys

Such a peer looks the same as one whose gap had the tombstones of those keys, so the repair still removed them.

- **Fix:** Only an in-sync Towline replica's gaps can remove a key's last value (`RemoteCopy.hasReliableGaps`). That excludes stock, which leaves no trace of a lost segment, and a diverged replica that has not truncated yet.
- **Tests:** `CompactedRepairTest.refusesAPeerWithUnreliableGapsThatLacksALastValue` and `.reportsReliableGapsOnlyForAnInSyncTowlinePeer`.
- **Cost:** Beside only stock replicas, a lost tombstone that they have expired leaves its range unreadable until an operator replaces the replica.
- **Tried:** Refusing every peer that lacks a last value. 6 of the 30 seeds of `CompactedRepairTest` then never repaired flipped bits, although no replica had lost anything.
- **Open:** An in-sync Towline replica has copied the gap from stock, or has truncated as below. Nothing that it stores then differs from a valid log, so only the refusal of every peer would cover it.

## A follower that has compacted for discarded records (open)

After an unclean election, a follower truncates records for which it has removed earlier values. It joins the ISR without those keys, and serves that table once it leads, as on stock and in every release.
Expected to fail: `CompactedRepairTest.followerRegainsTheValuesThatItHasCompactedForDiscardedRecords`.

**Tried and undone:** such a follower saved its whole log as a stray and copied it again (0ad3700ba), and a round of compaction first saved the high watermark that decided this (3551bdf1e).
[An independent test](../../checks/repair-and-deletion-fixes.md) showed that this was worse than the bug, and incomplete:

| Case | With the new copy | With a truncation |
|---|---|---|
| The elected replica has a flipped bit | Both followers discard the only intact copies. The partition stays unreadable and unwritable | All 30 keys are served |
| A second unclean election during the copy | 22 of 100 keys that both replicas had are served | 100 of 100 |
| A crash just after a copy, or `cleanup.policy=delete` after a copy or a move | No new copy starts, and the key is missing | The key is missing |

`CompactedRepairTest.repairsAnUncleanlyElectedLeaderFromAFollowerThatHasTruncated` and `.followerKeepsTheCommonRecordsThroughoutAnUncleanElection` fail with the new copy.
The leader's read before a new copy would close only the first case. A fix must build the copy beside the served log, as a move does, and store the highest offset that any pass has relied on, also through copies and moves.
