# D-152: another program that takes all free space can end the broker (open)

- **Found by:** a fault test of the [reserve](../../decisions/storage/free-space.md), on real processes.
- **Symptom:** a write fails with `No space left on device`. The log directory goes offline, and the broker exits if it was the last one or holds the metadata.
- **Cause:** the reserve limits only the broker's own appends. Records that it has accepted still need space in their segments, and so does each checkpoint file.
- **Rejected, by reading:** continuing after the error. Appends take effect in memory before their write, and a failed sync cannot be repeated.
- **Workaround:** stop that program and start the broker, which frees its ballast file and the obsolete part of its write-ahead log.
  By reading, a volume that 0.3.0 filled before its first checkpoint can have too few obsolete bytes for the start.
- **Test:** `KnownFullDiskBugsTest.directoryStaysOnlineIfAnotherProgramTakesAllFreeSpace`.
