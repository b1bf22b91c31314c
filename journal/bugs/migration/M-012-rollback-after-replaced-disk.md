# M-12: stock 4.0 and 3.9 halt on a disk that Towline formatted

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** The rollback of that controller failed on `metadata.version=33`.
- **Cause:** Those releases replay the bootstrap snapshot as state, and `format` stores the latest levels there.
- **Fix:** A controller removes those records once it sees that its cluster has an earlier `metadata.version` (`BootstrapCleaner`).
- **Test:** `ReplacedDiskRollbackTest`.
- **Cost:** None.
- **Same kind:** It also covers disks that stock 4.4 or an earlier release formatted. Towline must have run on the disk once.
