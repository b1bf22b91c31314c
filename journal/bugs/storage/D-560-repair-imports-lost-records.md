# D-560: a repair removed intact records that its peer had lost

- **Found by:** an independent test of the data path's fixes.
- **Symptom:** after one flipped bit, a leader served 160 of 201 keys, because a stock peer had lost a segment. After an unclean election it served 181, because the peer had compacted values for records that it then truncated. No release had this bug.
- **Cause:** the fix of [D-300](D-300-repair-mixes-compactions.md) took every gap of the peer for a valid compaction.
- **Fix:** a repair restores the lost bytes if the damaged file identifies them. Otherwise it removes only what a lost tombstone or marker can explain, and refuses a peer that lacks more ([the decision](../../decisions/storage/segment-repair.md)).
- **Cost:** a repair that takes a peer's gaps leaves a stray of each replaced segment, and waits for that space. A log whose only peer is refused stays unreadable at the damage.
- **Open:** the damaged range is above the local `cleanOffset`, no reachable peer has the lost bytes, and each lacks a few last values, at most one for each offset that it lacks in damaged ranges. Those keys then remain only in the stray. Both logs look the same as if the lost batch had deleted these keys, in which case keeping them would be wrong.
- **Test:** `CompactedRepairTest`, from `keepsTheValuesOfASegmentThatThePeerHasLost` on. `savesAStrayBeforeItRemovesAValueThatTheOnlyPeerLacks` shows the open case.
