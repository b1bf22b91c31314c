# D-152: another program that takes all free space can end the broker (open)

- **Found by:** a fault test of the [reserve](../../decisions/storage/free-space.md), on real processes.
- **Symptom:** a write fails with `No space left on device`. The log directory goes offline, and the broker exits if it was the last one or holds the metadata.
- **Cause:** the reserve limits only the broker's own appends. Records that it has accepted still need space in their segments, and so does each checkpoint file.
- **Tried and undone:** 1aadbe632 repeated the write until it succeeded, which caused [longer outages](D-1120-blocked-writes.md). Repeating it only from the ballast can prevent the next start. See [full volumes](../../decisions/storage/full-volumes.md).
- **Workaround:** stop that program and start the broker, which frees its ballast file and the obsolete part of its write-ahead log.
- **Expected to fail:** `KnownFullDiskBugsTest.directoryStaysOnlineIfAnotherProgramTakesAllFreeSpace`.
- **No fix is possible** for a lack of space that only a sync reports: the kernel may have dropped the pages, so it is a failed disk.
