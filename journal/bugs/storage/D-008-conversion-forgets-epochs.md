# D-8: a swap or rollback forgot where an epoch starts

**Found by:** an independent test of earlier leads.

**Symptom:** After a swap, a former leader's uncommitted record stayed on an in-sync replica in place of a committed one.

**Cause:** Stock's compaction removes an epoch's first batches and keeps the start only in `leader-epoch-checkpoint`. The conversion used
that file only for large segments after a clean shutdown, and a rollback did not write it.

**Fix:** `EpochStarts` puts an empty batch at each such start, as Towline's own compaction does. Keeping the epochs in index files or
writing stock's file back would not survive a scan, a repair or a copy to a new replica; the batches do.

**Test:** `StockConversionTest.keepsTheEpochStartsThatCompactionRemovedInTheBatches`.

**Cost:** The conversion reads once at the start of each epoch, and copies and scans the segments that lack one.

**Of the same kind:** Release 0.2.0 has deleted the file of the logs that it converted. A follower that copies from a stock leader, of
either kind, cannot learn these starts from Fetch.
