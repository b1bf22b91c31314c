# M-1300: stock ignored all cluster defaults after a rollback, and deleted records

- **Found by:** an independent test of upgrades and rollbacks. 0.4.0 has it.
- **Symptom:** With the cluster defaults `log.retention.ms=-1` and `num.replica.fetchers=4`, `towline checkpoint` approved a rollback. Stock rejected both, and deleted 100 of 100 acknowledged records by its file's 168 hours.
- **Cause:** `StockConfigCheck` only asked a registered stock broker, and only when a default changed.
- **Fix:** `checkpoint` has it apply stock's rules to the broker's file and the quorum's current values. That missed other reasons for a rejection, so [M-1370](M-1370-file-removes-more-records.md) protects the records without these rules. [M-1371](M-1371-stock-ignores-other-configs.md) and [M-1372](M-1372-checkpoint-misses-later-default.md) remain. See [the decision](../../decisions/storage/rollback-dynamic-configs.md).
- **Cost:** On a broker the command replays the metadata once more, and reads from the quorum. Without a leader it waits 5 s, warns, and checks the broker's own copy, which can be stale.
- **Test:** `StockConfigCheckTest`, `BrokerRollbackCheckTest`.
- **Expected to fail:** `BrokerRollbackCheckTest.refusesAStaleBrokerWithoutAQuorum` and `StockConfigCheckTest.rejectsAPlugInOrAKeyStoreThatStockCannotLoad`.
