# D-1361: a repair waits if a record and its marker or tombstone are damaged in two segments (open)

- **Found by:** reading, during the fix of [D-1360](D-1360-exact-repair-after-import.md). The wait is deliberate.
- **Symptom:** a compacted log has two damaged segments, and no replica provably has the lost bytes of either. Each peer has a gap in the later one's damaged offsets.
  It also has a record in the earlier one's, whose marker or tombstone is in the later one's. Both stay unreadable until a peer compacts that record, and the broker logs an error.
- **Cause:** segments are replaced one at a time. The local log may have expired that marker or tombstone, which its damage hides.
  If the peer or the broker stopped between the two, an exact repair of the later segment could leave the copied record without it. So `CopiedDependencies` refuses that peer.
- **Rejected,** by reasoning:
  - A flag that forbids exact repairs after an interrupted import. A restart loses it, unless it is a new stored format.
  - Replacing the later segment first. An interruption then gives D-1360.
- **Remedy:** while another replica is in sync, stop the broker, move the partition's directory out of `log.dirs`, and start it.
- **Tests,** in `CompactedRepairTest`: `keepsAKeyDeletedIfThePeerStopsBetweenTwoDamagedSegments`. Expected to fail: `repairsATransactionWhoseBatchAndMarkerAreDamagedInTwoSegments`.
  A seed of `keepsTheCommittedValuesAfterDamageInManySegments` whose log stays unreadable with such a transaction compares the readable records with the written ones, and ends as aborted.
