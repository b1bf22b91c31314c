# D-1120: a write that waits for space causes longer outages than an exit

- **Found by:** an [independent test](../../checks/full-volume-and-checksum-fixes.md) of 1aadbe632, which no release has.
- **Symptoms,** each after another program had filled a volume, and until its files were removed:
  - A broker with a blocked metadata log stayed unfenced, and was elected for partitions that it never learned of.
  - A blocked directory freed nothing for a deleted topic, a lower retention or a move away.
  - One full directory blocked a broker's start, with its healthy directories.
- **Cause:** `RetryingDisk` blocked below callers that held locks. A deletion needs the commit that waited for its space, and no heartbeat reported the wait.
- **Fix:** `RetryingDisk` is removed, so a write without space fails its directory, as in 0.4.0. See [full volumes](../../decisions/storage/full-volumes.md).
- **Cost:** [D-152](D-152-foreign-writer-fills-volume.md) is open again, and the third symptom became an exit, [D-1122](D-1122-failure-during-registration.md).
- **Tests:** `FailedWriteTest.brokerExitsIfItsMetadataLogLacksSpace` and `FullVolumeTest.keepsItsBallastForTheStartAfterAWriteHasFailed`.
