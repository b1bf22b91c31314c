# M-28: stock 4.0 takes the formatted feature levels after a rollback (open)

- **Found by** an independent test of the fix of [M-12](bug-M-12-rollback-after-replaced-disk.md). Stock had `transaction.version` 2, and the cluster 0.
- **Cause.** `BootstrapCleaner` compares only `metadata.version`.
- **No fix yet.** Untried: compare every feature.
- **Test.** `KnownBugsTest`, case `rollback-with-bootstrap-features`.
