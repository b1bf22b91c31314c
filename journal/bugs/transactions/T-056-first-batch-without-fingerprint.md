# T-56: a restart at sequence 0 was confirmed without evidence (partly open)

- **Found by:** an independent test of clients.
- **Symptom:** after `PurgeTopicsFromClient`, a default franz-go producer's records with old event times were acknowledged and not stored:
  all 30 on a new replica of a compacted topic, and on any leader if the first batch equalled the earlier first one.
- **Cause:** [T-1](T-001-reused-sequences.md) compares only the batch at sequence 0, and took an unknown fingerprint for a match. A compacted log, 0.2.0 and stock supply none.
- **Fix:** for a batch at sequence 0:

  | The stored first batch | Client | Answer |
  |---|---|---|
  | Is not cached, and has no fingerprint | franz-go | OUT_OF_ORDER_SEQUENCE_NUMBER, as on stock |
  | Precedes five cached batches | franz-go, which has at most five in flight | The same |
  | Is cached, deleted or compacted, and has no fingerprint | franz-go | UNKNOWN_SERVER_ERROR, because a confirmation could lose it and a new epoch duplicate it. Other records then get OUT_OF_ORDER_SEQUENCE_NUMBER |

- **Tests:** `RestartedSequenceTest.refusesAnotherFirstBatchOnANewReplicaOfACompactedLog`, `.refusesAnotherFirstBatchOfAProducerThatStockHasServed` and
  `.refusesARestartOfFranzGoWithAnEqualFirstBatch`. On real processes, franz-go stores every record in both cases.
- **Regression, narrowed:** the first and third rules first applied to every client that may reuse sequences, which includes Java before 2.4. An independent check of producers showed that Java 1.1.1 and 2.3.1
  lower the sequences of their other batches after a refused retry. Those were confirmed at wrong offsets, and one was never stored. kafka-python's resend failed too.
  Both rules, and the same refusal of an invalid batch, now apply only to franz-go (`RestartedSequenceTest.confirmsTheRetryOfADeletedFirstBatchWithoutAFingerprint`).
  On real processes, Java 0.11 to 4.4 and kafka-python then saw no error, loss or wrong offset, after a reassignment or an upgrade from 0.2.0.
- **Cost:** a true retry of franz-go gets those errors too, and an application that then resends the record stores it twice.
  Expected to fail: `KnownConversionBugsTest.confirmsTheRetryOfADeletedFirstBatchThatStockHasStored`.
- **Custom names:** before 1.21, franz-go sends ApiVersions only on its first connection to a broker, so a custom client id hid it. So did a custom client id with a custom software name.
  - Failed attempt: the same refusals for every unnamed client above Produce version 7. They hit true retries: `ReleasedDataTest` got UNKNOWN_SERVER_ERROR for all three archives, and
    `LateRetryTest.confirmsRetryOfOldBatchWithoutStoringItAgain` failed.
  - Fix: a connection without ApiVersions takes the software name of an earlier one with the same address and client id. An unknown name counts as franz-go from Produce version 10, if the batch has the leader epoch -1.
  - Test: `ProducerRecognitionTest`. On real processes, franz-go 1.18.1 with a custom client id, and 1.18.1 and 1.21.7 with a custom software name too, lost all 5 records after a purge, and now lose none.
  - Cost: another client with an unknown name and that header shares franz-go's refusals of a true retry at sequence 0.
- **Open:** franz-go with a custom client id stays hidden if it is older than 1.21 and the broker has restarted since its ApiVersions, or if it has a custom software name and a Produce version below 10.
  In the first case, its restart has the same requests as the retries of those two tests, which need the opposite answer. In the second, recognition would also remove
  [the confirmation of renewed retries](T-048-reused-cached-sequence.md) from other named clients; that was not built.
  Expected to fail: `KnownCompatibilityBugsTest.refusesOtherRecordsAfterAnEqualFirstBatchOfAnUnrecognizedClient` and `KnownConversionBugsTest.refusesAnotherFirstBatchOfAnUnrecognizedProducerThatStockHasServed`.

## A request that starts with null records

An independent check of producers read that only the first partition's batch header identified franz-go. Up to 1.21.7, that client sends null records for a batch that has just failed,
so with a custom client id it passed for an unknown client in that request. The first partition that has a batch now decides.
`ProducerRecognitionTest` shows it with such a request on real processes; the client's race itself was not reproduced.

## Checksums on every replica

[One rule](../../decisions/replication/retry-classification.md) removes the third row of the table above: franz-go's true retry of a cached first batch is confirmed. Another first batch of any client is refused,
if this replica has deleted or compacted the stored one (`RestartedSequenceTest.refusesAnotherFirstBatchOfAProducerThatStockHasServed`). That closes both expected failures of `KnownConversionBugsTest`.
With neither a checksum nor a fingerprint, a restart with old event times within the cached batches is now confirmed, as on stock.

**Still open:** unrecognized franz-go restarts after more than five batches, with old event times and a first batch that is identical or has no fingerprint. That request equals a conforming
producer's late retry, which stock's error would make it store twice. Only further recognition of the client could tell them apart.
