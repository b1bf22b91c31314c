# T-388: stock cannot load a share group that took the id of a group without records

- **Found by:** an independent test of the lifecycle.
- **Symptom:** after a rollback, stock 4.4.0 answered NOT_COORDINATOR for all groups of one partition of `__consumer_offsets`, and logged `Group readers is not a share group`.
- **Cause:** stock's replay keeps a classic group for each offset record, also a deleted one. Towline had no such group after a load, so it wrote no tombstone and found the id free. Stock replaces such a group only by a consumer or streams group.
- **Fix:** a new share group first writes the tombstone of a classic group.
- **Cost:** one record for each new share group.
- **Test:** `ShareGroupTest.writesAClassicGroupsTombstoneBeforeItsFirstRecord`.
- **Open:** a group that 0.4.0 created in this way still stops stock until compaction has removed the offset record. Stock fails at the group's first record, so no appended record can repair the log.
  Expected to fail: `KnownStockShareBugsTest.rollsBackAShareGroupThatRelease04CreatedUnderAReusedId`.
