# T-37: concurrent sends of kafkajs were confirmed as a retry

- **Found by** an independent test of clients. Four callers shared an idempotent producer, with one record in each `send`. Pauses lost 11 acknowledged records, and a
  rolling restart 13. Stock lost none and 9.
- **Cause.** After an error, kafkajs rolls its sequence back, and another caller's batch takes it. If the failed batch was stored, the leader confirmed the new one by its sequences.
- **Fix.** A batch of kafkajs that starts at its producer's last stored
  sequence is compared with that batch in the log, without timestamps. Other records are appended with the reused sequence, which followers of any release accept.
  A refusal would stop the producer, since it repeats that sequence for ever.
- **An independent check found two more cases.** Sarama 1.45 passed for kafkajs, and its retries, which have more or fewer records, were stored twice. A batch is now new only if it differs
  within the shorter one; kafkajs gets an error for such a prefix too. And since T-39, kafkajs could never repeat an aborted transaction with the same records. They are now stored if their
  timestamp is after the marker, which a delayed retry's is not unless the client's clock is ahead. With explicit older timestamps, the application still needs a new producer.
- **Cost.** One log read for each retry. The failed `send` is stored twice, as before. With the forwarding of [T-33](T-033-kafkajs-after-leader-move.md), since removed, the rolling restart lost none of 48,761 records; 20 were stored twice, and 11 calls
  failed with OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Three more cases were confirmed without a comparison.** Batches above 4 MiB are now hashed as they are decompressed. Other records with an earlier timestamp can be a delayed request,
  and a deleted or compacted batch cannot be compared. Appending those could store a retry twice, so they get UNKNOWN_SERVER_ERROR. In the second case a true retry fails too, but
  [later records are accepted](../migration/M-035-refused-retry-repeats.md).
- **No fix is possible** if the new `send` has exactly the records of the failed one. It equals the retry, and its records are stored once. A later test of clients showed on real processes that a key then keeps another producer's value.
  kafkajs renews the timestamps of a retry too, so they decide nothing. Expected to fail: `RestartedSequenceTest.storesANewSendOfKafkajsThatEqualsAFailedOne`.
  An error would be true for both, but the application's repetition is again that batch, and gets it again. It must then replace its producer, which stores the records twice, after every lost response.
  Refusing only if another producer has written since changes little, since that is usual on a shared partition. Neither was built.
- **Test.** `RestartedSequenceTest`: `storesOtherRecordsOfKafkajsThatReuseItsLastSequence`, `refusesARetryWithFurtherRecords`, `refusesTheSequenceOfADeletedBatchOfKafkajs` and
  `comparesLargeBatchesOfKafkajs`; `TransactionalAppendTest.storesTheRepetitionOfAnAbortedBatchOfKafkajsButNoDelayedRetry`.
