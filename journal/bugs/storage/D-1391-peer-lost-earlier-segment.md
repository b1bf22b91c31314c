# D-1391: a repair takes an earlier damaged segment from a peer that has lost it

- **Found by:** an independent test of the fix of [D-1360](D-1360-exact-repair-after-import.md), which caused it. Release 0.4.0 loses these keys even with one damaged segment.
- **Symptom:** a leader has two damaged segments, and a stock follower has lost the earlier one. The repair drops that segment's keys, although a third replica has them.
- **Cause:** the peers were ranked only at the later segment's damaged offset, and an unreadable record counts as no unexplained key.
- **Fix:** before an import of several damaged segments, `RemovedRecords.findOmission` compares the peer with each other candidate in all damaged offsets.
  A peer that lacks another's records is refused, unless it has reliable gaps and no filler of lost records there. It is then used only if no better peer is usable.
- **Rejected,** by reasoning: ranking by the total record count. A peer that has lost a small segment would outrank one that has compacted a large one.
- **Cost,** not timed: the damaged offsets are read once more for each pair of peers. If every peer is refused, the repair waits, where a separate peer for each segment might have had all keys.
- **Limit:** as with one segment ([D-560](D-560-repair-imports-lost-records.md)), a replica that does not answer is not compared.
- **Tests,** in `CompactedRepairTest`: `prefersAPeerThatHasTheRecordsOfAnEarlierDamagedSegment` and `refusesPeersThatHaveEachLostAnotherDamagedSegment`.
- **Expected to fail,** for the wait: `CompactedRepairTest.repairsEachSegmentFromThePeerThatHasItsRecords`.
