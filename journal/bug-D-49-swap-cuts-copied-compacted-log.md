# D-49: a swap after a crash cut a compacted log that stock had just copied

- **Found by:** an independent test of operations.
- **Symptom:** a stock broker copied a compacted partition, was killed before its next checkpoint, and started as Towline. 10 of 11 records became a stray, and their offsets were reused.
- **Cause:** the copy had gaps between its segments, but no recovery point or cleaner offset. The conversion took the first gap for a tail that a power loss had removed.
- **Fix:** stock ends the `.timeindex` of each segment that it rolls with the segment's greatest timestamp. If that matches the batches, the conversion keeps the later segments.
  A lost tail need not have had a later timestamp, so the gap counts as a missing segment: the log leads only if no replica has a complete one.
- **Test:** `StockConversionTest.keepsTheSegmentsAfterAnUnsyncedGapUnlessTheTimeIndexShowsALoss`.
- **Cost:** an intact copy logs an error for each such gap, and the conversion reads the log before each. If another replica leads, the copy becomes a stray and is fetched again.
- **Of the same kind:** a power loss can also remove the time index's last entry. That log is still cut, since nothing shows that its segment was written.
