# T-52: after a restore, a group kept the offset of a lost partition

- **Found by:** an independent test of operations.
- **Symptom:** a partition was added after the backup, and again after the restore. A group skipped its first 10 records.
- **Cause:** a load compared only the topic id, which the two partitions share.
- **Fix:** once its image is current, a coordinator also deletes the loaded offsets of partitions that their topic lacks.
- **Test:** `OffsetTopicsTest.deletesTheOffsetOfAnAbsentPartitionOnceTheImageIsCurrent`.
- **Cost:** none.
- **Of the same kind:** [T-383](T-383-position-in-lost-partition.md) covers a partition that is added again before the coordinator loads. A partition that starts empty
  on other brokers keeps its offsets, which lie beyond its end.
