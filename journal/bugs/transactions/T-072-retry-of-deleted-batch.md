# T-72: two retries of a deleted batch that are not confirmed (partly open)

An independent test of the fix of [T-56](T-056-first-batch-without-fingerprint.md) found both. That fix caused neither.

| Trigger | Symptom | Cause | Expected to fail |
|---|---|---|---|
| Retention removes a batch's segment, and the broker is swapped after a crash, or after a restart of stock with an emptied log | Every client's retry is stored again | See below | `KnownConversionBugsTest.storesARetryOnceAfterASwapWithoutItsSegmentOrASnapshot` |
| kafkajs, or Sarama that passes for it, retries a deleted or compacted batch | UNKNOWN_SERVER_ERROR, and the application's resend is stored twice | See below | `RetryComparisonTest.storesOtherRecordsOfKafkajsAfterARefusalOfTheirSequence` |

## The swap of a log that DeleteRecords has emptied

- **Symptom:** the retry of a deleted batch was stored again, as after a restart of stock.
- **Cause:** stock counts a new start offset as its latest snapshot if it has none, so its shutdown writes none for an emptied log. On real stock 4.4.0 the directory had
  no `.snapshot`, but the segment still had the batch. The conversion replayed only the batches from the start offset on.
- **Fix:** without stock's snapshot, which includes every crash, the conversion replays the deleted batches of the consecutive segments before the start offset,
  and saves their producers in `towline-converted-start-state`.
- **Test:** `DeletedBatchConversionTest`. The case was rebuilt on real processes, and passes.
- **Cost:** a new file, and a read of those segments. An emptied follower still replaces that state with its leader's, which can have earlier producers.
- **Second fix:** the replay omitted the segments before a gap. It now continues across gaps below stock's cleaner checkpoint, since compaction keeps each producer's last batch
  (`.confirmsTheRetryOfADeletedBatchBeforeACompactedGap`). Such a log also merges the [state of the other Towline replicas](../../decisions/replication/incomplete-producer-state.md).
- **Still open, without such a replica:** a restart of stock deletes the snapshots up to the start offset, so no file has a producer whose segments are gone. After a crash a snapshot can remain. It has no fingerprint,
  so using it would acknowledge other records as a retry in the cases of [T-56](T-056-first-batch-without-fingerprint.md), which is worse than a duplicate. That was not built.

## The retry of a client that may be kafkajs

- **Symptom:** on real processes, kafkajs 2.2.4 and Sarama 1.46.3, with a custom client id and without ApiVersions, got UNKNOWN_SERVER_ERROR for the retry of a deleted batch. Sarama 1.22.1 did not.
- **Cause:** from 1.45.1, Sarama's batch header equals that of kafkajs, so it gets [that client's rule](../../../docs/design/replication.md#kafkajs). kafkajs reuses sequences, and the leader had nothing to compare.
- **Attempt (8a2f26af), undone:** a batch with [the checksum of the deleted one](T-048-reused-cached-sequence.md) counted as the same records. Both clients then got the stored offset.
  But an independent check of producers showed a wrong answer in 3 of 3 runs. A send of kafkajs was stored but failed, and DeleteRecords removed it.
  A new send of an equal record was then confirmed at the deleted offset, and was never readable.
- **After the undo,** on real processes, that send got UNKNOWN_SERVER_ERROR again in 3 of 3 runs.
- **Still open:** kafkajs renews the timestamps of a retry, so its request equals that new send, and no answer is right for both. The refusal is visible, and the loss was not.
  Sarama keeps the timestamps, but so does a kafkajs application that sets them.

## Checksums on every replica

[One rule](../../decisions/replication/retry-classification.md) repeats the undone attempt, deliberately: a batch with the checksum of the deleted one is confirmed for kafkajs too
(`RetryComparisonTest.confirmsTheRetryOfADeletedBatchOfAClientThatMayBeKafkajs`). A new send of equal records after a failed one is then confirmed at the deleted offset,
as on stock and as it always was while the batch was readable. The refusal gave every true retry an error to spare that send.
That was a regression against 0.3.0, and a loss, so it is undone below.

## A later timestamp for an unreadable batch

- **Rule:** a batch of kafkajs, franz-go or kafka-python with a later timestamp than all of its producer's is not confirmed as the retry of a deleted or compacted batch, as in 0.3.0.
- **Tests:** `RestartedSequenceTest.refusesEqualRecordsOfKafkajsWithTheSequenceOfADeletedBatch`, and `RetryComparisonTest` for every client profile and replica.
- **Tried (9043c4e3), and undone:** the same refusal for every client's last batch, since kafka-python and franz-go are not always recognized. The renewed retry of a conforming client is the same bytes,
  sent to the same state, so it got error 45 for a stored batch. No workaround for a faulty client may give a conforming one a wrong answer.
  An unrecognized client's resend of equal records is therefore confirmed at the deleted offset, as on stock. Those records were stored once, and then deleted.
- **Limit:** equal records without a later timestamp count as the retry, as on stock. That takes an application that sets the same timestamps, or LogAppendTime and a client whose clock is behind
  by more than the time between the two sends. 0.3.0 refused those from kafkajs, and with them Sarama's unchanged retries.

**Still open:** without a checksum, that client's retry still gets UNKNOWN_SERVER_ERROR. kafkajs reuses the sequence after every failed send, so a confirmation would lose any other records.
Expected to fail: `RetryComparisonTest.storesOtherRecordsOfKafkajsAfterARefusalOfTheirSequence`.

## The conversion's memory

- **Found by:** reading. Each of a conversion's eight threads could hold two states of 32 MiB outside the memory budget.
- **Fix:** `DeletedProducers.createFactory` divides the producer state's pool, which is empty until the recovery, among those threads.
- **Cost:** a smaller heap evicts more producers of deleted batches, which [T-21](T-021-evicted-producer-retry.md) then covers.
- **Test:** `DeletedProducersTest`.
