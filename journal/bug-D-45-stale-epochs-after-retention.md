# D-45: a swap undoes a retention pass that ran during stock's shutdown (open)

- **Found by:** an independent test of the fix of [D-35](bug-D-35-cleaner-input-taken-for-retention.md), which caused the first symptom.
- **Symptom:** the earliest offset falls, and the expired records are served until the next retention pass. If `retention.ms` was raised in between, they stay. If stock was restarted
  once before the swap, the conversion reports a missing segment instead, and a replica is fetched again. No record is lost.
- **Cause:** that pass [does not rewrite](bug-D-32-retention-during-stock-shutdown.md) `leader-epoch-checkpoint`, and stock's restart removes the renamed segments but keeps that file.
- **Why it stays open:** after the restart, the files equal those of a lost first segment. Before it, they equal those of a first compaction whose output is lost. The other reading
  makes every replica delete those records. The topic's `cleanup.policy` could decide the second case unless it is `compact,delete`, but the conversion has no topic settings; that was not built.
- **Test:** `StockConversionTest.keepsTheStartOffsetOfARetentionPassDuringStocksShutdown` is expected to fail.
