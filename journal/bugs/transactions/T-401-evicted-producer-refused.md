# T-401: new records of evicted producers failed finally

- **Found by:** an independent test of the limits, with a full `producer_state` and `linger.ms=500`.
- **Symptom:** about 8% of new records got UNKNOWN_SERVER_ERROR without any fault.
- **Cause:** Any timestamp up to the latest of any evicted producer counted as a possible retry, even if the producer's evicted position showed that the batch was the next.
- **Fix:** A batch at that position is new. Without a position, so is one that a [search](T-400-eviction-between-two-batches.md) of a complete log does not find. A replica takes a peer's positions only if it has evicted nothing itself, since they could be outdated.
- **Of the same kind:** a later test of the limits saw the refusal for the first batch of a transaction. From `transaction.version` 2, a verified transaction has its own epoch, and no producer is evicted during one, so that batch is new
  (`TransactionStateTest.acceptsTheNextTransactionOfAnEvictedProducerOnlyInItsOwnEpoch`).
- **Cost:** None for a known position.
- **Remaining limit:** The refusal stays if the position is evicted too, the timestamp is that old, and the log is compacted, above 64 MiB or partly deleted. The first retained timestamp does not bound the deleted ones, since applications choose them.
- **Tests:** `ProducerStateTest.acceptsTheNextBatchOfAnEvictedProducerWhateverItsTimestamp` and `.acceptsANewBatchWithAnOldTimestampThatTheWholeLogLacks`.
