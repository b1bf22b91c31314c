# D-160: slow consumers exhausted the file descriptors, and the broker exited (fixed)

- **Found by:** an [independent test](../../checks/storage-0.4.0.md). No release has it.
- **Symptom:** a broker had 1,500 partitions of 70 KB and `ulimit -Hn` 4096. Each consumer that had sent a Fetch and not yet read the response took 184 descriptors.
  With 18 of them, the log directory failed with `Too many open files`.
- **Cause:** a range that awaits `sendfile` keeps its file open after the file cache has evicted it. The next response opened the file again, and no budget counted either descriptor.
- **Fix:** each such range takes one descriptor from the cache's limit, up to half of it. Further responses stay in memory, under its budget.
- **Test:** `VerifiedReadTest.countsLeasedFilesTowardTheLimitOfOpenFiles`.
