# D-6: a failed `stat` counted as a missing file

**Found by:** an independent test that replayed public bug reports of Kafka (KAFKA-21629).

**Symptom:** After one EIO on a `stat` at start-up, a broker served 10 of 20 records and reused their offsets, a controller waited for
`quorum recover`, and a conversion undid DeleteRecords.

**Cause:** `LocalDisk` used `Files.exists` and `Files.isDirectory`, which return false for every error.

**Fix:** `Disk.exists` and `Disk.isDirectory` return false only for an absent path, and otherwise throw. The log directory goes offline or
the node exits, and the next start finds everything.

**Test:** `LocalDiskTest.throwsIfAStatFails`.

**Cost:** None.

**Of the same kind:** The search for partitions that were moved by hand only logged a read error, after which recovery took the partition
for lost. Such a directory is now offline.
