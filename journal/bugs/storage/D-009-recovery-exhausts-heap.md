# D-9: recovery ran out of heap at every start

**Found by:** an independent test of storage.

**Symptom:** After `kill -9`, a broker with ten directories, or with one whose checkpoint had stalled, exited with an OutOfMemoryError at
each start.

**Cause:** Recovery held every frame of a write-ahead log, copied the batches into the cache, and retained the written buffers until all
directories were open.

**Fix:** A replay keeps only the position of each append (`WalRegion`), reads it when it is due, and writes the cache out after each MiB.
The heap holds about 56 bytes per entry of one directory at a time.

**Test:** `RecoveryMemoryTest`.

**Cost:** Recovery reads each append a second time, from the page cache.
