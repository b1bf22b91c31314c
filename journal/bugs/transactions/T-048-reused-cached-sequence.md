# T-48: other records with a cached batch's sequences were confirmed and dropped (partly open)

- **Found by:** a check of the lead that Sarama reuses sequence 0, and an independent test of clients.
- **Symptom:** acknowledged records were missing, also on stock 4.4.0.

| Client | Trigger | Lost |
|---|---|---|
| kafka-python 2.3.0 | A stored batch fails after its `retries`, here below the minimum ISR. The next one takes its sequence | That next batch |
| Sarama 1.46.3 | Any failed message raises the epoch. A waiting message keeps its old sequence in a batch of the new epoch, which gives that sequence out again | 5 of 12,038 records, with 783 oversized messages. Version 1.62.0 lost none: from 1.61.1 it numbers a batch when it sends it |

- **Cause:** a cached batch was confirmed by its sequences, above sequence 0 and, since [T-44](T-044-sarama-first-batch.md), for Sarama also at 0.
- **Fix:** unless the client is Java or librdkafka, the leader compares the records with those in the log, without timestamps. Others get OUT_OF_ORDER_SEQUENCE_NUMBER, after which both
  clients report an error and continue with a new id or epoch. If the stored batch is deleted or compacted, a later timestamp marks other records, except for Sarama.
- **Test:** `RestartedSequenceTest.refusesOtherRecordsOfSaramaWithACachedSequence` and `.refusesOtherRecordsWithTheSequenceOfAFailedBatch`. On real processes, neither client lost a record afterwards.
- **Regression, narrowed:** once the stored batch was deleted or compacted, an unrecognized client's retry with a renewed timestamp was refused. The case `mixed/retry-after-stock-compaction` showed it, and passes unchanged again.
  - kafka-python has one batch in flight, so it reuses only its latest batch's sequence. franz-go before 1.22.2 can reuse an earlier one, and keeps a retry's timestamps.
    With a custom client id and no ApiVersions, neither is recognizable by name. A checksum would not help that case: its leader has copied the log after stock compacted it.
  - So at an earlier sequence above 0, the leader answers NOT_ENOUGH_REPLICAS once. If the same first record returns with a later timestamp, the client renews timestamps, and gets the stored offset. Otherwise it is refused. That costs one retry.
    Tests: `RestartedSequenceTest.confirmsTheRetryOfADeletedBatchOnceItsClientHasRenewedTheTimestamp` and `.refusesOtherRecordsWithTheSequenceOfAnEarlierDeletedBatch`.
  - Open: the renewed retry of the first or the latest batch is still refused, because it equals new records that an application resends. Expected to fail: `KnownCompatibilityBugsTest.confirmsTheRenewedRetryOfADeletedBatchOfAnUnrecognizedClient`.
  - That reopened a loss, for an application's resend by a client that does not retry that error itself. franz-go 1.18.1 and 1.21.7 without retries showed it on real processes.
    The rule now excludes franz-go by name, and all Produce versions above 9, which it sends from 1.17; the case sends version 9. Both now store the record, also with a custom client id.
    Test: `RestartedSequenceTest.refusesResentRecordsWithTheSequenceOfAnEarlierDeletedBatch`. The earlier tests of the rule run with versions 9 and 12.
    The cost is the refusal of a renewed retry in those versions. Expected to fail: `KnownCompatibilityBugsTest.confirmsTheRenewedRetryOfAnEarlierDeletedBatchFromProduceVersion10`.
  - Open, as on stock: that resend from unrecognized franz-go before 1.17 to a leader without a checksum, which sends the same requests as the case.
    Expected to fail: `.refusesResentRecordsWithTheSequenceOfAnEarlierDeletedBatch`.
- **Cost:** one log read for each retry of a stored batch. A retry whose key or value an interceptor or an encoder has changed gets that error, although its first version is stored. With the checksums below, so does such a retry of a deleted batch.
- **Regression:** an independent check found that Sarama 1.46.3 with a header interceptor failed every retry. Its headers are now ignored (`.confirmsTheRetryOfSaramaWithOtherHeaders`).
- **Checksums:** other records passed for the retry of a deleted or compacted batch if they were Sarama's or had no later timestamp. The leader now keeps a checksum of each batch that it appends for such a client,
  without timestamps, and refuses a batch with another one. The validation computes it, so nothing is decompressed twice. It costs one CRC32C of those records and up to 4 MiB, and changes no format.
  Tests: `RestartedSequenceTest.refusesOtherRecordsWithTheSequenceAndTimestampOfADeletedBatch`, `.comparesADeletedBatchInAnyCompression` and `.ignoresTheChecksumOfATruncatedBatch`.
  On real processes, kafka-python 2.3.0 lost such a record before, and now gets the error. The tests of the rules above now elect the leader again, so that it has no checksum.
- **Open:** the same loss after an election, beyond 10,000 more recent producers or for an invalid batch, and for Sarama's records that differ only in headers. The last equals a retry.
  A refusal without a checksum would fail true retries ([T-20](T-020-retry-after-delete-records.md)), and a replica that copies a compacted log or follows stock cannot have one.
  Checksums on the other replicas were not built: a follower does not know the client, so it would decompress every idempotent batch, and the producer state's format would change.
  Expected to fail: `KnownCompatibilityBugsTest.refusesOtherRecordsWithTheSequenceAndTimestampOfADeletedBatch`.
- **Of the same kind:** an independent check found that a batch which failed validation was still confirmed without the comparison (`.confirmsNoInvalidRecordsWithTheSequenceOfAFailedBatch`). kafkajs was compared only with its last batch; now with any cached one. For a cached batch, the comparison also covers the state without a checksum in [T-1](T-001-reused-sequences.md).
- **Large invalid batches:** an independent check with single requests found that an invalid batch was still confirmed if it and the stored one exceeded 1 MiB decompressed and had the same base timestamp and record count.
  `BatchFingerprints` omits such records, and those of a batch with a delete horizon. The leader now also compares the records, and decompresses no more than the stored batch's size.
  Tests: `RestartedSequenceTest.refusesLargeInvalidRecordsWithTheSequenceOfAFailedBatch` and `.refusesInvalidRecordsWithTheSequenceOfABatchThatHasADeleteHorizon`. On real processes, all four codecs showed the bug before and not afterwards.

## Checksums on every replica

[One rule](../../decisions/replication/retry-classification.md) replaces the timestamp rules and the leader's checksums above, and closes their four expected failures (`RetryComparisonTest`).
The guess that followers would have to decompress every batch was wrong: they need only the cached batches that they delete or compact.

**Still open, as on stock:** a leader without the batch or its checksum confirms other records, unless they are kafkajs's, or franz-go's or kafka-python's with a later timestamp.
0.3.0 also refused an unrecognized client's later timestamp there, and with it valid retries. Both send the same request to the same state, so no answer is right for both.
Sarama's records that differ only in headers also equal its retry. Expected to fail: `RetryComparisonTest.confirmsARenewedRetryByItsSequencesWithoutAChecksum`.

## A crash after a deletion

- **Cause:** The checksums of deleted batches went to the write-ahead log with the start state, but recovery ignored that state beside a valid earlier snapshot. So they were lost until the next checkpoint.
- **Fix:** `ProducerRecovery` adds the start state's checksums. It costs one small read at start-up for a log that lacks any. Test: `RetryComparisonTest.comparesWithADeletedBatchAfterACrashThatFollowsAnEarlierSnapshot`.
- **Second cause:** A deletion was durable before the disk thread had read its batches, and a compaction's checksums waited for the next checkpoint.
- **Fix:** `RecordDeleter` advances the start offset only after those reads, and only if the log still has the same committed records. A follower keeps fetching meanwhile, and then reports its new start offset.
  A compaction that has added checksums syncs the producer state before its pass. `DeletedBatchReader` and its two limits are gone.
- **Tests:** `RetryComparisonTest.comparesWithADeletedBatchAfterACrashDuringItsDeletion`, `.comparesWithACompactedBatchAfterACrash` and `.followersReportADeletionThatHasWaitedForItsReads`.
- **Cost:** DeleteRecords and retention wait for up to five reads for each idle producer, first on the leader and then on the followers. Such a pass takes two more syncs.
- **Open:** A checkpoint overwrites the state's file in place. A power loss that tears it loses the checksums of compacted batches. A rename would cost each checkpoint a sync for each log.

## A crash after a move or a truncation

- **Found by:** [an independent test](../../checks/repair-and-deletion-fixes.md) of the fix above.
- **Symptom:** a compacted log moved to another directory, and the broker was killed. Other records with a compacted batch's sequence were acknowledged with its offset, and not stored.
- **Cause:** only the saved producer state has those checksums. A move deleted it with the source, and a truncation below its end deletes it too. Only the next checkpoint replaced it.
- **Fix:** both save and sync the state at once if it has such checksums (`ReplicaLog.hasUnsavedChecksums`). A move deletes its source only afterwards.
- **Tests:** `RetryComparisonTest.comparesWithACompactedBatchAfterAMoveAndACrash` and `.comparesWithACompactedBatchAfterATruncationAndACrash`.
- **Cost:** a flush of the log and two syncs on a disk thread, for such a move or truncation.
- **Open:** a crash between the switch or the truncation and that save still loses them. Closing it needs the checksums in the write-ahead log, or in a file that no truncation invalidates.
  Expected to fail: `.comparesWithACompactedBatchAfterACrashDuringItsTruncation`.

## A deletion during the save

- **Found by:** an independent test of the fix above.
- **Symptom:** with concurrent DeleteRecords requests, 6 of 66 finished moves had no saved producer state, so a crash lost the checksums. So did 2 of 120 compaction passes.
- **Cause:** `RecoveryFiles.saveStateDurably` returned without a save if records were removed during its flush. A truncation's save and a compaction pass had the same gap.
- **Fix:** it repeats the save until no removal intervenes, or the log is detached.
- **Test:** `LogStoreTest.savesTheStateDurablyDespiteAConcurrentPrefixDeletion`.
- **Cost:** one more snapshot and flush for each such removal. The number of attempts has no bound.

## A file of their own

- **Cause of the last three:** the checksums of compacted batches were only in the saved producer state, which is a cache: a truncation deletes it, a move leaves it behind, and a checkpoint overwrites it in place.
- **Fix:** `towline-checksums` has them, and is replaced atomically before a compaction pass and before a move's copy. It names each batch by offset and leader epoch, so no truncation or deletion invalidates it or its save.
  `saveStateDurably`, its unbounded repetition, and the saves after a truncation and a move are gone. That closes both open items above.
- **Tests:** `RetryComparisonTest.comparesWithACompactedBatchAfterACrashDuringItsTruncation` and `.comparesWithACompactedBatchAfterACrashThatTearsTheSavedState`. The test of the repetition went with it.
- **Cost:** a new file of 32 bytes for each checksum, two syncs for a pass that changes it, and one `stat` for each log at start-up.
