# T-48: other records with a cached batch's sequences were confirmed and dropped (partly open)

- **Found by:** a check of the lead that Sarama reuses sequence 0, and an independent test of clients.
- **Symptom:** acknowledged records were missing, also on stock 4.4.0.

| Client | Trigger | Lost |
|---|---|---|
| kafka-python 2.3.0 | A stored batch fails after its `retries`, here below the minimum ISR. The next one takes its sequence | That next batch |
| Sarama 1.46.3 | Any failed message raises the epoch. A waiting message keeps its old sequence in a batch of the new epoch, which gives that sequence out again | 5 of 12,038 records, with 783 oversized messages. Version 1.62.0 lost none: from 1.61.1 it numbers a batch when it sends it |

- **Cause:** a cached batch was confirmed by its sequences, above sequence 0 and, since [T-44](bug-T-44-sarama-first-batch.md), for Sarama also at 0.
- **Fix:** unless the client is Java or librdkafka, the leader compares the records with those in the log, without timestamps. Others get OUT_OF_ORDER_SEQUENCE_NUMBER, after which both
  clients report an error and continue with a new id or epoch. If the stored batch is deleted or compacted, a later timestamp marks other records, except for Sarama.
- **Test:** `RestartedSequenceTest.refusesOtherRecordsOfSaramaWithACachedSequence` and `.refusesOtherRecordsWithTheSequenceOfAFailedBatch`. On real processes, neither client lost a record afterwards.
- **Regression, open:** once the stored batch is deleted or compacted, an unrecognized client's retry with a renewed timestamp is refused. That request equals the next batch of a
  kafka-python producer with a custom client id, which a confirmation would lose. Expected to fail: `KnownCompatibilityBugsTest.confirmsTheRenewedRetryOfADeletedBatchOfAnUnrecognizedClient`.
- **Cost:** one log read for each retry of a stored batch. A retry whose key or value an interceptor or an encoder has changed gets that error, although its first version is stored.
- **Regression:** an independent check found that Sarama 1.46.3 with a header interceptor failed every retry. Its headers are now ignored (`.confirmsTheRetryOfSaramaWithOtherHeaders`).
- **Open:** other records pass for the retry if the stored batch is deleted or compacted and they have no later timestamp, or if Sarama's differ only in headers. The second equals a retry. So does the first,
  unless every replica keeps a checksum of each batch, which was not built; a refusal would fail true retries ([T-20](bug-T-20-retry-after-delete-records.md)).
  Expected to fail: `KnownCompatibilityBugsTest.refusesOtherRecordsWithTheSequenceAndTimestampOfADeletedBatch`.
- **Of the same kind:** an independent check found that a batch which failed validation was still confirmed without the comparison (`.confirmsNoInvalidRecordsWithTheSequenceOfAFailedBatch`). kafkajs was compared only with its last batch; now with any cached one. For a cached batch, the comparison also covers the state without a checksum in [T-1](bug-T-1-reused-sequences.md).
- **Also open:** an independent check with single requests found that an invalid batch is still confirmed if it and the stored one exceed 1 MiB decompressed and have the same base timestamp and record count.
  `BatchFingerprints` omits such records. No fix was tried. Expected to fail: `KnownCompatibilityBugsTest.refusesLargeInvalidRecordsWithTheSequenceOfAFailedBatch`.
