# U-3: `quorum recover` reuses epochs and producer ids (partly open)

- **Found by:** a review of restored-metadata.md.
- **Symptom:** In a unit test, a second restore of one backup with a clock that was behind the first chose lower values.
- **Cause:** They derived from the clock and the kept log alone. `--keep-leaders` raised none, and could not check that its log was complete.
- **Fix:** The option is gone. Leader epochs, partition epochs and producer ids also exceed those of every compared directory, as the quorum
  epoch did already.
- **Test:** `RecoveryRecordsTest`.
- **Cost:** After a change of every host name, each partition waits for a comparison of all its replicas. The command replays each compared
  directory.
- **Second fix:** `--execute` needs `--compare`, or the operator's statement `--trust-clock` (`QuorumRecoveryTest`). A script of 0.4.0 without either must add one.
  An independent test of operations read that a directory without a metadata log satisfied this. Such a directory no longer counts, at no cost.
- **No fix without a comparison:** The command's inputs are then the backup and the clock. A second restore whose clock shows t has the same
  inputs as a first one at t, so it chooses the same values. Any bound that held for it would not hold for a third.
- **Expected to fail:** `KnownRecoveryBugsTest`.
