# D-560: a repair removed intact records that its peer had lost

- **Found by:** an independent test of the data path's fixes.
- **Symptom:** after one flipped bit, a leader served 160 of 201 keys, because a stock peer had lost a segment. After an unclean election it served 181, because the peer had compacted values for records that it then truncated. No release had this bug.
- **Cause:** the fix of [D-300](D-300-repair-mixes-compactions.md) took every gap of the peer for a valid compaction.
- **Fix:** a repair restores the lost bytes if the damaged file identifies them. Otherwise it removes only what a lost tombstone or marker can explain, and refuses a peer that lacks more ([the decision](../../decisions/storage/segment-repair.md)).
- **Cost:** a repair that takes a peer's gaps leaves a stray of each replaced segment, and waits for that space. A log whose only peer is refused stays unreadable at the damage.
- **Test:** `CompactedRepairTest`, from `keepsTheValuesOfASegmentThatThePeerHasLost` on. `savesAStrayBeforeItRemovesAValueThatTheOnlyPeerLacks` shows the open case.

## A peer that lacks only a few keys

Such a peer looks the same as one whose gap had the tombstones of those keys, so the repair still removed them. Each source of such a peer now has its own answer.

| Source | Fix |
|---|---|
| A Towline follower truncated records for which it had compacted earlier values. It also served that incomplete table after its next election, without any repair | A follower that truncates committed records of a compacted log copies the whole log again (`LogReplicator`) |
| Stock lost a segment or truncated likewise, or a diverged replica has not truncated yet | Only an in-sync Towline replica's gaps can remove a key's last value (`RemoteCopy.hasReliableGaps`) |

- **Tests:** `CompactedRepairTest.followerRegainsTheValuesThatItHasCompactedForDiscardedRecords` and `.refusesAPeerWithUnreliableGapsThatLacksALastValue`.
- **Cost:** After an unclean election, each such follower needs the space for a stray of the whole log, and copies it. Beside only stock replicas, a lost tombstone that they have expired leaves its range unreadable until an operator replaces the replica.
- **A crash:** On real processes, a leader that was killed just after its pass still lost the key, because its saved high watermark was 5 s old. A round of compaction now saves that first, which costs one write of the checkpoint file.
- **Tried:** Refusing every peer that lacks a last value. 6 of the 30 seeds of `CompactedRepairTest` then never repaired flipped bits, although no replica had lost anything.
- **Open:** An in-sync Towline replica has copied the gap from stock, has truncated under 0.4.0, or was in the middle of a copy at the unclean election.
  Nothing that it stores then differs from a valid log, so only the refusal of every peer would cover it.
