# M-33: a copy from a stock leader forgot the producers of deleted records (partly open)

**Found by:** an independent check of mixed histories. Stock alone does the same.

**Symptom:** A stock leader stores a batch and deletes it. A new Towline replica copies the partition, leads, and stores that batch's retry again.

**Cause:** Stock sends no producer state with OFFSET_OUT_OF_RANGE. Replicas that copy the new one inherit the lack.

**Fix:** After the start offset, the follower asks the stock leader for its producers (DescribeProducers). It keeps each one's epoch and next sequence with those of the
expired producers, until it copies a batch of that producer. An earlier sequence gets UNKNOWN_SERVER_ERROR, like an evicted producer's retry. A confirmation could lose
it: stock also describes uncommitted batches, and accepts any first sequence. Refusing by timestamps, without the request, would refuse every new producer that writes event times.

That holds even for a batch that ends at the described sequence while the leader has no uncommitted record. In the case of [R-14](../replication/R-014-deleted-divergence.md), stock 4.4.0 described
the sequence and timestamp of a diverged batch that was never committed. Only the partition's past leaders could exclude that, and a broker does not keep them.

**Test:** `LateRetryTest.refusesRetryOfBatchThatStockDeletedBeforeTheCopy`.

**Cost:** One round trip for each restart at a stock leader's start offset, and 48 bytes for each producer without a record in the log. The retry fails, although its batch is stored.
kafkajs and kafka-python reuse the refused sequence, which caused [M-35](M-035-refused-retry-repeats.md).

**Still open:**
- The request needs `Read` on the topic. If it is denied or fails, the copy continues as before: a broker needs only cluster permissions to replicate. The new replica then
  sees the same log and request as if the first attempt had never arrived. The same holds if the stock leader is itself such a copy, or beyond the memory of expired producers.
  `KnownStorageBugsTest.newCopyOfALogThatStockHasTrimmedConfirmsARetry`.
- After any error, the Java client writes its later unanswered batches again in a new epoch, although they may be stored too. [M-30](M-030-new-copy-refuses-retry.md) shows why no answer is right.

**Narrowed:** The copy now merges the [state of the other Towline replicas](../../decisions/replication/incomplete-producer-state.md), and confirms the retry (`ProducerStateTransferTest`).
What is open above needs a partition in whose ISR no Towline replica has seen the batch.
