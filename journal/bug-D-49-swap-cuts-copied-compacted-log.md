# D-49: a swap after a crash cut a compacted log that stock had just copied (open)

- **Found by:** an independent test of operations.
- **Symptom:** a stock broker copied a compacted partition, was killed before its next checkpoint, and started as Towline. 10 of 11 records became a stray, and their offsets were reused.
- **Cause:** the copy had gaps between its segments, but no recovery point or cleaner offset. The conversion took the first gap for a tail that a power loss had removed.
- **What failed:** 6c1d5966 kept the later segments if the `.timeindex` ended with the segment's greatest timestamp, and counted the gap as a missing segment. A lost tail with equal
  timestamps passes that check. In an independent test, such a log outranked its shorter, intact followers, and led without `acks=all` records that they had. It was undone.
- **Left to try:** keep the segments, and rank the log by the start of its first gap.
- **Expected to fail:** the first case of `StockConversionTest.keepsTheSegmentsAfterAnUnsyncedGapUnlessTheTimeIndexShowsALoss`.
