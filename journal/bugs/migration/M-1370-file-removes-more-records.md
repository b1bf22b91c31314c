# M-1370: stock deleted records after rollbacks that the check of its rules approved

- **Found by:** [an independent test of the rollback check](../../checks/rollback-check-fixes.md), cases 1 to 7. 0.4.0 has it.
- **Symptom:** `towline checkpoint` approved a rollback. Stock did not apply the cluster default `log.retention.ms=-1`, and deleted 100 of 100 acknowledged records.
- **Cause:** The fix of [M-1300](M-1300-stock-ignores-defaults-after-rollback.md) predicted why stock rejects values, so each reason that it lacked was a loss. Kafka 4.4 also keeps a deleted value from its snapshot.
- **Fix:** `RetentionCheck` refuses while the file, the cluster defaults or, for 4.4, the snapshot would remove more than the effective values, and while retention is paused. `StockConfigCheck` also has the rules of cases 1 and 5. For case 7, a combined node also reads the quorum if three controllers are registered. See [the decision](../../decisions/storage/rollback-dynamic-configs.md).
- **Cost:** A cluster that keeps records through dynamic broker configs must copy those values into each broker's file before its rollback, even if stock would apply them, or every topic overrides them.
- **Corrected remedies,** after [a further test](../../checks/retention-check-and-offset-rewrite-fixes.md): deleting the broker's own value was offered, and deleted the records. Copying only the minimum compaction lag could stop stock's start, so the maximum is named too.
- **Test:** `RetentionCheckTest`, `StockConfigCheckTest`, `BrokerRollbackCheckTest`. Case 7 has no test in the repository: its reproduction on three combined nodes now refuses, but a test that relabeled a stopped broker as a combined node got an approval, for an unknown reason, and was not kept.
