# D-1393: two damaged segments stay unreadable if the earlier has 200,000 keys

- **Found by:** an independent test of the fix of [D-1360](D-1360-exact-repair-after-import.md), which caused it. No release has this bug.
- **Symptom:** the earlier segment has over 200,000 keys, and the later one a gap and any tombstone. Neither is repaired, although both peers are intact.
- **Cause:** `CopiedDependencies` indexed the copied values. Once its map was full, every tombstone counted as a dependency ([D-1361](D-1361-dependent-damaged-segments.md)).
- **Fix:** it indexes the tombstones instead, and checks the earlier values against each 200,000 of them. The result no longer depends on the key count.
- **Cost,** not timed: one more read of the earlier damaged offsets from the peer per 200,000 tombstones, and none without a tombstone.
- **Test:** `CompactedRepairTest.refusesAPeerWithManyKeysOnlyForADependentTombstone`.
