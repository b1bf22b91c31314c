# D-305: `syncfs` could hide a failed flush before Linux 5.17

- **Found by:** a review of the safety checks. It was not reproduced, since no such kernel was available.
- **Symptom:** a volume counted as synced although its journal commit or its flush had failed. A checkpoint then discards the write-ahead log, unless the sync of its own file fails too.
- **Cause:** those kernels ignore the result of the file system's `sync_fs`.
- **Fix:** on every kernel, `LocalVolume.sync` then changes the directory's time and calls `fsync` on it ([the decision](../../decisions/storage/checkpoint-syncs.md)).
- **Cost:** a second flush for each 128 logs that a checkpoint or the write-behind has written.
- **Test:** `LocalDiskTest.failsAVolumeWhoseErrorOnlyFsyncReports` and `.commitsAChangeOfTheDirectoryAfterSyncingItsVolume`.
