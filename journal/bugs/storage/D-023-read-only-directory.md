# D-23: one read-only log directory stopped start-up

**Found by:** an independent test of storage.

**Symptom:** The broker exited on that directory's `.lock`, or on a path that is not a directory.

**Cause:** `NodeDirectories` treated every error as fatal.

**Fix:** A file system error in a directory without the metadata log takes it offline. A lock that another process holds, or an unformatted
directory, still stops the node.

**Test:** `NodeDirectoriesTest.startsWithoutALogDirectoryThatItCannotUse`.

**Cost:** None.
