# T-52: after a restore, a group kept the offset of a lost partition

- **Found by:** an independent test of operations.
- **Symptom:** a partition was added after the backup, and again after the restore. A group skipped its first 10 records.
- **Cause:** a load compared only the topic id, which the two partitions share.
- **Fix:** once its image is current, a coordinator also deletes the loaded offsets of partitions that their topic lacks.
- **Test:** `OffsetTopicsTest.deletesTheOffsetOfAnAbsentPartitionOnceTheImageIsCurrent`.
- **Cost:** none.
- **Of the same kind:** the coordinator must load before the partition is added again. The [runbook](../../../docs/operations/recovery.md#lost-majority) ends only when no partition is offline. A partition that starts empty
  on other brokers keeps its offsets, which lie beyond its end.
