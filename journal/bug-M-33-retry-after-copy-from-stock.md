# M-33: a copy from a stock leader forgets the producers of deleted records (open)

**Found by:** an independent check of mixed histories. Stock alone does the same.

**Symptom:** A stock leader stores a batch and deletes it. A new Towline replica copies the partition, leads, and stores that batch's retry again.

**Cause:** Stock sends no producer state with OFFSET_OUT_OF_RANGE. Replicas that copy the new one inherit the lack.

**Why no answer is right:** The new replica sees the same log and the same request if the first attempt never arrived, and must then store it. DescribeProducers on
the stock leader, which needs `Read` on the topic, gives only each producer's last sequence. It could confirm a retry of the last batch, but not of the up to four
before it, for the reason given in [M-30](bug-M-30-new-copy-refuses-retry.md): their error makes the client write all five again. That partial guard was not built.
Its answer also includes uncommitted batches, whose confirmation would lose them.

**Test:** `KnownStorageBugsTest.newCopyOfALogThatStockHasTrimmedConfirmsARetry`.
