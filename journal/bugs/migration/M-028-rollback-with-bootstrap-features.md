# M-28: stock 4.0 takes the formatted feature levels after a rollback

- **Found by** an independent test of the fix of [M-12](M-012-rollback-after-replaced-disk.md). Stock had `transaction.version` 2, and the cluster 0.
- **Cause.** `BootstrapCleaner` compared only `metadata.version`.
- **Fix.** It removes the bootstrap records if any of their feature levels is above the cluster's.
- **Test.** `BootstrapCleanerTest`.
- **Cost.** None.
- **Same kind.** A SCRAM user that only the bootstrap records had survived the rollback too, and now causes their removal.
