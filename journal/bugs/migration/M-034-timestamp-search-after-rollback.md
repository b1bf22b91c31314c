# M-34: after a rollback, stock found no offset for a timestamp

**Found by:** a review of what stock reads after a rollback.

**Symptom:** In a partition that Towline had compacted, stock's ListOffsets answered -1 although later records existed.

**Cause:** Stock up to 4.4.0 searches only the first segment that reaches the timestamp, by its batch headers or else its modification time. Towline keeps the
last header of each segment, also without records. Stock's own cleaner keeps fewer such headers, with their timestamps.

**Fix:** An emptied batch gets the greatest timestamp that its segment has kept before it. The filler of a compacted gap gets that of the previous segment as its modification time.

**Test:** `RollbackTimestampTest`, and `CompactorTest`: `keepsTheTimestampOfAnEmptyBatchOnlyIfItIsCached` and `givesTheFillerOfACompactedGapTheTimestampOfItsSegment`.

**Cost:** None known. With `compact,delete`, such a segment expires by the records that it still has.

**Left by that fix:** a segment without records, the header of a producer's cached batch, and the filler of a lost segment. None of their timestamps can be lowered while Towline runs.

**Second fix:** `towline checkpoint`, which every rollback runs, merges each such segment with the following ones up to the record that Towline's own search finds (`RollbackMerge`).
Doing so at each shutdown would copy segments for a rollback that rarely comes. Merging in the compactor would not cover cached headers.
Tests: `RollbackTimestampTest.stockFindsARecordAfterASegmentWithoutRecords` and `StockConversionTest.mergesASegmentWithoutAMatchingRecordForARollback`.

**Cost and limit:** The command copies those segments, and a merged one expires with its newest record. A merge ends at 2 GiB or at what `segment.index.bytes` can index, since stock could not open a larger segment.
Expected to fail: `StockConversionTest.mergesASegmentWithoutARecordBeyondTheMaximumSegmentSize`.
