# D-45: a swap undoes a retention pass that ran during stock's shutdown (open)

- **Found by:** an independent test of the fix of [D-35](bug-D-35-cleaner-input-taken-for-retention.md), which caused the first symptom.
- **Symptom:** the earliest offset falls, and the expired records are served until the next retention pass. If `retention.ms` was raised in between, they stay. If stock was restarted
  once before the swap, the conversion reports a missing segment instead, and a replica is fetched again. No record is lost.
- **Cause:** that pass [does not rewrite](bug-D-32-retention-during-stock-shutdown.md) `leader-epoch-checkpoint`, and stock's restart removes the renamed segments but keeps that file.
- **Why it stays open:** after the restart, the files equal those of a lost first segment. Before it, they equal those of a first compaction whose output is lost. The other reading
  makes every replica delete those records.
- **Why the restoration is not narrowed:** no file of a log directory proves that a log was never compacted, since stock checkpoints the cleaner's offset only after a pass.
  The conversion has no topic settings, and the broker's metadata would give only the last `cleanup.policy`: a topic can lose `compact` just after its first compaction.
  Without a topic value, the policy also depends on the file that stock ran with, which can differ from Towline's. A wrong guess deletes committed records on all replicas,
  while the restoration only returns expired ones. A replay of the policy's history could narrow it in most cases, and was not built.
- **Test:** `StockConversionTest.keepsTheStartOffsetOfARetentionPassDuringStocksShutdown` is expected to fail.
