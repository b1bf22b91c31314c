# D-22: without its checkpoint, a log was unreadable at its start

**Found by:** an independent test of storage.

**Symptom:** A Fetch at the earliest offset got KAFKA_STORAGE_ERROR from an intact segment.

**Cause:** The index file has epochs only from the former start offset, and a read checks each batch against them.

**Fix:** An adopted log starts at its first epoch, which also keeps the deleted records deleted.

**Test:** `ManualDirectoryChangesTest.readsALogFromItsFormerStartOffsetIfTheCheckpointIsMissing`.

**Cost:** None.
