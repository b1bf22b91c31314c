# M-34: after a rollback, stock found no offset for a timestamp (partly open)

**Found by:** a review of what stock reads after a rollback.

**Symptom:** In a partition that Towline had compacted, stock's ListOffsets answered -1 although later records existed.

**Cause:** Stock up to 4.4.0 searches only the first segment that reaches the timestamp, by its batch headers or else its modification time. Towline keeps the
last header of each segment, also without records. Stock's own cleaner keeps fewer such headers, with their timestamps.

**Fix:** An emptied batch gets the greatest timestamp that its segment has kept before it. The filler of a compacted gap gets that of the previous segment as its modification time.

**Test:** `RollbackTimestampTest`, and `CompactorTest`: `keepsTheTimestampOfAnEmptyBatchOnlyIfItIsCached` and `givesTheFillerOfACompactedGapTheTimestampOfItsSegment`.

**Cost:** None known. With `compact,delete`, such a segment expires by the records that it still has.

**Still open,** until stock's cleaner has merged the segment:
- A segment without records. A negative timestamp marks a filler, and any other can be searched for. `KnownSwapBugsTest.stockFindsARecordAfterASegmentWithoutRecords`.
- The header of a producer's cached batch, whose timestamp a new replica needs to answer a retry.
- The filler of a lost segment. An earlier modification time would expire it, and followers would then delete the records that it replaces.
