# D-1122: one directory that fails during the registration ends the broker (open)

- **Found by:** an [independent test](../../checks/full-volume-and-checksum-fixes.md) of full volumes, in 0.4.0 too.
- **Symptom:** another program fills one of two volumes after the recovery of the logs and before the registration ends. The broker exits with status 70, although its other directory is healthy.
- **Cause:** `DataPlane.start` throws if it cannot save the broker epoch in a directory.
- **Not tried:** taking that directory offline there. The broker has registered it and recovered its logs, and `DataPlane.failDirectory` needs a metadata image, which comes later.
- **Workaround:** start the broker again. A directory that fails in the recovery goes offline alone.
- **Expected to fail:** `KnownFullDiskBugsTest.brokerStartsIfOneOfItsDirectoriesFailsDuringItsRegistration`.
