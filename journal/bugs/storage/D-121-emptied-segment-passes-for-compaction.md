# D-121: a swap took an emptied segment for compaction

- **Found by:** an [independent test](../../checks/swap-0.4.0.md), before any release had it.
- **Symptom:** a killed stock follower had an unsynced segment of a compacted topic with length 0, like its indexes. After the swap it joined the ISR and led with 5 of 6 acknowledged records. So does stock, but 0.3.0 had all 6.
- **Cause:** an empty time index matches an empty segment, and a batch without a producer id is in no producer snapshot.
- **Fix:** `GapCheck` refuses an empty segment before a gap above the recovery point, unless stock's compaction wrote it.
- **Test:** `StockConversionTest.refusesAnUnsyncedSegmentThatIsEmptyLikeItsIndexes`.
- **Cost:** none known.
