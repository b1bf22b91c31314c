# D-122: after a rollback, stock stored the retry of a deleted batch again

- **Found by:** an [independent test](../../checks/swap-0.4.0.md), before any release had it.
- **Symptom:** DeleteRecords removed an idempotent batch and the record with the first segment's greatest timestamp. After `towline checkpoint` and a rollback, the batch's retry got a new offset. With 0.3.0 it got its old one.
- **Cause:** `RollbackMerge` copied only the batches from the start offset on, and stock rebuilds its producer state from whole segments.
- **Fix:** the merge keeps the earlier batches.
- **Also fixed:** once the size limit had excluded the matching record, the merge still copied every segment up to it, which can be the whole log. It now ends there.
- **Test:** `StockConversionTest.keepsTheDeletedBatchesOfAMergedSegment` and `.mergesNoFurtherSegmentsOnceTheSizeLimitExcludesTheMatch`.
- **Cost:** none known.
