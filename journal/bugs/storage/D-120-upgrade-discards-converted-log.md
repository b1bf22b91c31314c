# D-120: an upgrade discarded a complete log that 0.3.0 had converted

- **Found by:** an [independent test](../../checks/swap-0.4.0.md).
- **Symptom:** 0.3.0 converted two copies of a compacted log while the partition had no leader. After the upgrade both became strays, and the leader lost its disk before they had copied it. 0 or 1 of 10 acknowledged keys were readable.
- **Cause:** 0.3.0 took a compaction gap for a lost segment ([D-28](D-028-false-gap.md)), and that mark is stored. The local files cannot tell it from a true one.
- **Fix:** before a follower discards such a log, `ConvertedGapCheck` fetches the gaps' offsets from the leader. If that has no record there either, the mark is cleared.
- **Rejected:** clearing the mark at start-up would admit a log that did lose a segment. Refusing to start would ask the operator a question that the leader can answer.
- **Test:** `ConversionGapTest.discardsALogThatAnEarlierConversionMarkedOnlyIfItLacksARecord`. On real processes, 10 of 10 keys are readable.
- **Cost:** one read of each such log.
- **Limits:** if the leader is lost before it answers, the logs stay whole, but lead only by an unclean election. A leader that has compacted less has records in the gap, so the log is copied again as before.
  A log that did lose those records has the same files and gets the same response, so no rule is right for both. Expected to fail: `ConversionGapTest.keepsAMarkedLogWhoseLeaderHasCompactedLess`.
  By reading, a true mark is also cleared if the leader has compacted every lost record, including an expired tombstone.
