# D-16: a move after DeleteRecords ended the broker

**Found by:** an independent test of storage.

**Symptom:** Exit 70 with "baseOffset=10 is below endOffset=15".

**Cause:** After an empty read, the copy started at a start offset inside a batch.

**Fix:** A batch that overlaps the empty copy restarts it at the base offset.

**Test:** `ReplicaMovesTest.copiesALogThatStartsInsideABatchAtItsHighWatermark`.

**Cost:** None.
