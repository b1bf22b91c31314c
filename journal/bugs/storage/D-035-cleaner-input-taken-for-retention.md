# D-35: a conversion took a lost first segment for retention

**Found by:** an independent test of the storage fixes. The fix of [D-32](D-032-retention-during-stock-shutdown.md) caused it.

**Symptom:** One replica lost its first segment after stock's cleaner had run, and was swapped. Once it led, every replica deleted those records.

**Cause:** The conversion took any `.log.deleted` file below the first segment for retention, but the cleaner's input has that name too.

**Fix:** Such a file explains nothing if the cleaner's checkpoint is above the start offset, or if a later segment was replaced too.

**Test:** `StockConversionTest.detectsAMissingFirstSegmentBesideTheInputOfACompaction`.

**Cost:** With `compact,delete`, a retention pass during stock's shutdown again leaves a stray, and the replica is fetched again.

**Of the same kind:** If stock is killed during a log's first compaction, after it has replaced only the segment that is then lost, its files equal those of a retention pass.
In both cases the renamed files have the records, so the conversion now restores them (`StockConversionTest.detectsAMissingFirstSegmentAfterACrashInTheFirstCompaction`). Expired
records then stay until the next retention pass. A segment with records below an uncheckpointed start offset is not restored, since those would return. After a clean shutdown it
proves retention, and after a crash it counts as lost.

**After release 0.3.0,** a conversion restores nothing and refuses such a log (`StockConversionTest.refusesARaisedStartOffsetThatRetentionDoesNotExplain`). See [the rule for gaps](../../decisions/storage/conversion-gaps.md).
