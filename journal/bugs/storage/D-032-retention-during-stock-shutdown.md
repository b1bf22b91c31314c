# D-32: a conversion took stock's last retention pass for a lost segment

**Found by:** an independent test of the swap under load. The fix of [D-3](D-003-conversion-of-incomplete-logs.md) caused it.

**Symptom:** After a clean shutdown of stock, intact replicas became strays and were fetched again, and the broker registered as unclean.

**Cause:** Stock stops its scheduler first. A running retention pass still renames segments, but the rewrite of `leader-epoch-checkpoint` is dropped, so that file
starts below the first segment.

**Fix:** The removal of the renamed files is dropped too. The conversion [restores](D-035-cleaner-input-taken-for-retention.md) the `.log.deleted` files that have offsets from the epochs' start on.

**Test:** `StockConversionTest.acceptsARetentionPassDuringStocksShutdown`.

**After release 0.3.0,** the conversion keeps the start offset instead of restoring those files. See [the rule for gaps](../../decisions/storage/conversion-gaps.md).
