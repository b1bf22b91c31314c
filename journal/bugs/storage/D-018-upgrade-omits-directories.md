# D-18: After an upgrade from `metadata.version` 3.6, one full disk ends the broker

- **Found by:** an independent test of replication
- **Symptom:** The partitions of the failed directory had no working leader for 31 s, and the broker then exited.
- **Cause:** The broker had registered without its directories, so the controller could not record the failure of one.
- **Fix:** Once the metadata supports directories, a running broker registers again in the same incarnation, and then reports the directory
  of each replica.
- **Test:** `DirectoryUpgradeTest`
- **Cost:** One record for each replica after that upgrade.
