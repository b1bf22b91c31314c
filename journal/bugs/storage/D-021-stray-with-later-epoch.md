# D-21: a renamed stray with a later epoch refused every write

**Found by:** an independent test of operations.

**Symptom:** After a restore, a partition was added again and its stray renamed back. Each Produce closed the connection.

**Cause:** The partition started at leader epoch 0, below that of its log.

**Fix:** A partition that is added to a recovered topic starts at the leader epoch of its first partition. Other topics keep stock's 0.

**Test:** `AddedPartitionEpochTest`.

**Cost:** None.
