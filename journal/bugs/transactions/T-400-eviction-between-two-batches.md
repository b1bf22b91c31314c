# T-400: a producer that was evicted between two batches stored both twice

- **Found by:** an independent test of the limits, with 5,001 partitions on a heap of 256 MiB and one leader's kill.
- **Symptom:** 11 to 130 acknowledged records of idempotent Java producers were stored twice.
- **Cause:** A follower evicted the producer after batch N, and made a new entry from N+1. As the next leader, it answered N's retry with OUT_OF_ORDER_SEQUENCE_NUMBER, and the client resent both in a new epoch.
- **Options:**

| Option | Result |
|---|---|
| Answer UNKNOWN_SERVER_ERROR | Not enough. By its source, the Java client raises its epoch after any final error too, and resends N+1 |
| Confirm every sequence before the evicted position | Not built. kafka-python and franz-go reuse sequences for other records, which would be lost |
| Evict no recent producer | Not built. It is another time window, and the pool is no longer bounded |
| **Search the log, and compare the records** | Chosen. The log is the state on disk, so no format changes |

- **Fix:** Every batch that the state may have lost, with or without an entry, goes to `RetryClassifier.classifyBySearch`. `BatchSearch` reads up to 64 MiB from the batch's timestamp on. An equal batch gives its offset.
- **Cost:** One search on a disk thread for each such batch. A batch that is deleted, compacted or beyond that bound still gets UNKNOWN_SERVER_ERROR.
- **Tests:** `ProducerStateTest.refusesNoSequenceOfAProducerThatWasEvictedBetweenTwoBatches`, `.confirmsAnEvictedProducersRetryWithItsOffset` and `.confirmsNoOtherRecordsWithTheSequenceOfAnEvictedBatch`.
