# D-1390: the repair of a removed segment file ends the broker

- **Found by:** an independent test of repairs. No release has this bug.
- **Symptom:** a sealed segment file is removed under a running broker, and the peers have compacted all of its records. One fetch takes the directory offline, which ends a broker with one directory.
- **Cause:** the replacement has only a filler, and so no timestamp. `SegmentRewrite` then read the modification time of the removed file, and the exception reached the store.
- **Fix:** `PartitionLog.readModifiedTimeMs` returns nothing for a removed file, also to compaction. A removed directory still fails.
  By reading, the repair's other reads of that segment (the exact comparison, the stray and the index) already accept a missing file.
- **Cost:** retention counts the filler's age from the repair.
- **Test:** `SegmentRepairTest.replacesARemovedFileWhoseRecordsTheCopyHasCompacted`.
