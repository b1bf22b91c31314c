# T-1: new records with reused sequences were confirmed and dropped

- **Found by** an independent test of clients. After `PurgeTopicsFromProducing`, franz-go restarts its sequences at 0 in the same epoch.
  It got 100 successes, and no record was stored.
- **Cause.** Any batch inside the producer's written sequences, but older than the cached batches, counted as a late retry and got
  DUPLICATE_SEQUENCE_NUMBER.
- **Fix.** Such a batch gets OUT_OF_ORDER_SEQUENCE_NUMBER, as on stock, if it has a later timestamp than all that its producer wrote. That
  misses records with old event times. A restart begins at sequence 0, so the entry also keeps a checksum of that batch's records and base
  timestamp, and a batch at 0 must match it. Removing the late retry altogether would store records twice after an election.
  An independent test of the fix showed that a broker's compression changes those bytes. Comparing only headers there reopened the
  loss for constant timestamps, so the checksum covers the decompressed records, if they take at most 1 MiB.
- **Test.** `RestartedSequenceTest`. `LateRetryTest` gave its retries new timestamps, which made them the new records of this bug; they now repeat theirs.
- **Cost.** 8 bytes of heap and 51 bytes of snapshot for each producer and partition, and one decompression and checksum on each replica for each producer epoch. The checksum
  is the first value of row -3 of the producer state, which earlier releases ignore.
- **Of its kind.** State from 0.2.0, from stock, or from a log whose first batch was compacted has no checksum ([T-56](T-056-first-batch-without-fingerprint.md)).
  A later test of clients showed the same loss after at most five batches, also on stock: a cached batch was confirmed by its sequences alone. The checksum now
  applies to a cached first batch too, except for kafkajs, whose retries have new timestamps. So do [Sarama's](T-044-sarama-first-batch.md).
  Other cached batches are [compared with the log](T-048-reused-cached-sequence.md).
