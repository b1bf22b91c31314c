# D-1401: a lagging follower blocks the repair of its leader's segment (open)

- **Found by:** an independent test of the fix of [D-1400](D-1400-peer-lost-part-of-segment.md), whose regression it is. Release 0.4.0 repaired three of its four cases.
- **Symptom:** a follower's log ends inside its leader's damaged offsets, which the other, intact replica has compacted. Consumers get KAFKA_STORAGE_ERROR there, and that follower stays out of the ISR.
  That was so for a zeroed sector and an erased, truncated or removed file, in three runs. Bit flips were repaired, and no record was lost or wrong.
- **Cause:** the intact replica has a gap where the lagging one has records, so `SegmentRepair.repairFromBest` takes it only as a fallback, or refuses it if it is stock.
  The lagging one fails at its log's end, which discards all fallbacks. It cannot advance past its leader's damage.
- **Remedy:** stop the lagging follower until the repair has finished. That took under 4 s in one run with Towline brokers.
- **Not undone,** because D-1400 silently removed acknowledged keys.
- **Left to try:** let a peer whose log ends inside the damaged offsets count as compared. No fix has been attempted.
- **Expected to fail:** `CompactedRepairTest.repairsASegmentBesideAPeerWhoseLogEndsInsideIt`.

That test also repaired 120 randomly damaged logs, 13 beside a damaged peer, and 7 whose lagging follower found the damage first.
