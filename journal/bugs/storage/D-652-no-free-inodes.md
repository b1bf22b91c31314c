# D-652: a volume without free inodes ends the broker

- **Found by:** an independent test of the memory budgets.
- **Symptom:** Seen once: a broker accepted 300 partitions with 287 free inodes, exited with status 70 at its shutdown, and with 1 at its start. With more inodes, the sampled records were there.
- **Cause:** The reserve counts only bytes, and a partition's directory is created after its first records are acknowledged.
- **Fix:** `FreeInodes` gives inodes the reserve's thresholds, and counts five for each segment that has no file yet. A creation that fails is [D-152](D-152-foreign-writer-fills-volume.md). Near the reserve, 16 empty files keep inodes for the next start, and a full directory checkpoints every 5 s.
- **Cost:** one `fstatvfs` and one more pass over the logs in each measurement.
- **Tests:** `FullVolumeTest.acceptsNoMoreLogsThanItHasInodesFor` and `.startsFromItsSpareInodesAfterAnotherProgramHasTakenTheRest`; `FullVolumeRecoveryTest.refusesProducersUntilItsVolumeHasInodes`.
- **Open:** a broker does not start if another program has taken all inodes between two measurements, or while the broker was down. Spare files for every new log would cost the creations that the write-ahead log avoids.
  Expected to fail: `FullVolumeTest.startsAfterAnotherProgramHasTakenAllInodesAtOnce`.
