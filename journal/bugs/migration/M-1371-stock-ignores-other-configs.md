# M-1371: stock can ignore dynamic broker configs after an approved rollback

- **Status:** Open.
- **Found by:** [an independent test of the rollback check](../../checks/rollback-check-fixes.md), cases 2, 3, 4 and 6. 0.4.0 has it.
- **Symptom:** `towline checkpoint` approves a rollback, and stock uses its file's values, or those of its snapshot. [M-1370](M-1370-file-removes-more-records.md) protects retention and compaction, but not `min.insync.replicas` or any other key.
- **Cause:** `StockConfigCheck` lacks stock's checks of TLS stores, resolves references with the file's providers, and discards a snapshot with one invalid value. Kafka 4.4 never clears the snapshot's values of an empty resource.
- **Attempts:** Adding stock's rules one by one did not converge. Requiring the minimum ISR in the file would refuse nearly every rollback, since a cluster default always exists.
- **Test:** `KnownRollbackConfigBugsTest#refusesAReferenceThatStockCannotResolve`, which is expected to fail.
