# D-302: an unreadable sector ended the broker, and a removed segment was never repaired

- **Found by:** independent tests of the data path and of repairs.
- **Symptom:** EIO in a compacted log failed the directory at every start. The offsets of a file that was deleted under a running broker got `KAFKA_STORAGE_ERROR` indefinitely.
- **Cause:** compaction and stray copies survived only a checksum failure, and a failed `open` queued no repair.
- **Fix:** every failed read of a segment queues its repair and throws `UnreadableLogException`, which fails no directory. A stray gets zeros for unreadable blocks.
- **Cost:** a disk on which only reads fail stays online until a write fails.
- **Test:** `SegmentRepairTest.restoresARemovedFileThatACompactionFinds`.
