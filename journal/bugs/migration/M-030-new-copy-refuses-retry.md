# M-30: a new copy of a log that stock compacted refuses an old retry (partly open)

**Found by:** one fault run of a mixed cluster, in which such a replica led and a producer's retries were stored twice. The cause below
reproduces in the simulator; that run's logs were not available to confirm it.

**Cause:** Stock's compaction removes whole batches, except each producer's last. A new replica learns producers only from the batches, so it
answers the retry of a removed one with OUT_OF_ORDER_SEQUENCE_NUMBER. The Java client then writes all its unanswered batches again in a new
epoch. [M-10](M-010-copy-loses-producers.md) was fixed with the replica's former state, which a new replica lacks. A stock replica
answers alike. A batch must stay unanswered until stock has compacted it and the copy has ended.

**Why no answer is right:** The same bytes result if the batch never arrived, stock accepted its successor from a producer that it did not
know, and compaction removed other producers' records. Success would then lose it. A retriable error is never wrong, but can never end: it would
stop a producer with an unlimited `delivery.timeout.ms`, as in Connect and Streams, against the promise of availability. Any other error makes
the client write the later batches again.

**Of the same kind:** [M-33](M-033-retry-after-copy-from-stock.md), for deleted records.

**Test:** `KnownStorageBugsTest.newCopyOfALogThatStockHasCompactedConfirmsARetry`.

**Narrowed:** The copy now merges the [state of the other Towline replicas](../../decisions/replication/incomplete-producer-state.md), and confirms the retry (`ProducerStateTransferTest`).
What is open above needs a partition in whose ISR no Towline replica has seen the batch.
