# D-33: followers deleted the first segment that their leader had lost

**Found by:** a review of every removal of records, for [D-5](D-005-truncation-erases-records.md).

**Symptom:** A leader without its first segment was elected while the replica that had it was out of the ISR. That follower deleted those records without a stray or an error.

**Cause:** The log started at its first remaining segment, and a follower takes its leader's start offset for retention.

**Fix:** Recovery and conversion keep the start offset and write a filler, as for any other missing segment.

**Test:** `ManualDirectoryChangesTest.letsALaggingFollowerKeepAFirstSegmentThatItsLeaderLacks`.

**Cost:** Deleting the oldest segments by hand no longer raises the earliest offset, and consumers skip the gap instead of getting OFFSET_OUT_OF_RANGE.

**Of the same kind:** Stock's files show the former start only in their leader epochs, so the loss is missed if that file is gone too.
Stock checkpoints a start offset only if it is inside a segment, so no other file has it. An intact log that retention has trimmed looks the same after an interrupted conversion, which
deletes that file. Taking it for a loss from offset 0 would make every trimmed log of that directory a stray, and lower the earliest offset of each that has one replica.

**After release 0.3.0,** a conversion refuses both logs by [the rule for gaps](../../decisions/storage/conversion-gaps.md). An interrupted conversion differs after all: it has cleared the recovery points before it deletes that file.
Test: `StockConversionTest.refusesARaisedStartOffsetWithoutTheEpochCheckpoint`.
