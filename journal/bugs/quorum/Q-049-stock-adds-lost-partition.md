# Q-49: a stock controller adds a lost partition again in its former epochs (open)

- **Found by:** an independent test of operations.
- **Symptom:** a partition was added after the backup, and one of its replicas stayed down through the restore. A stock controller added it again. That replica
  joined the ISR with the lost records, and served them in place of acknowledged ones.
- **Cause:** stock starts the partition at leader epoch 0, so topic id, epochs and offsets equal those of the lost one. A Towline controller starts above them.
- **Why it stays open:** the recovery cannot reserve partitions that its metadata does not have, and a PartitionRecord has no identity besides topic id and index.
  A broker that returns sees the same metadata as one that had copied the new partition, and treating both as lost could discard the only copy. The runbook now keeps
  stock from leading until every broker has started, which makes the lost log a stray.
- **Test:** `KnownBugsTest`, case `partition-added-again-under-stock`.
