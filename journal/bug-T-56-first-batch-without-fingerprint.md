# T-56: a restart at sequence 0 was confirmed without evidence (partly open)

- **Found by:** an independent test of clients.
- **Symptom:** after `PurgeTopicsFromClient`, a default franz-go producer's records with old event times were acknowledged and not stored:
  all 30 on a new replica of a compacted topic, and on any leader if the first batch equalled the earlier first one.
- **Cause:** [T-1](bug-T-1-reused-sequences.md) compares only the batch at sequence 0, and took an unknown fingerprint for a match. A compacted log, 0.2.0 and stock supply none.
- **Fix:** for a batch at sequence 0:

  | The stored first batch | Client | Answer |
  |---|---|---|
  | Is not cached, and has no fingerprint | Any but Java and librdkafka | OUT_OF_ORDER_SEQUENCE_NUMBER, as on stock |
  | Precedes five cached batches | franz-go, which has at most five in flight | The same |
  | Is cached, deleted or compacted, and has no fingerprint | Any but Java, librdkafka and Sarama | UNKNOWN_SERVER_ERROR, because a confirmation could lose it and a new epoch duplicate it. Other records then get OUT_OF_ORDER_SEQUENCE_NUMBER |

- **Tests:** `RestartedSequenceTest.refusesAnotherFirstBatchOnANewReplicaOfACompactedLog`, `.refusesAnotherFirstBatchOfAProducerThatStockHasServed` and
  `.refusesARestartOfFranzGoWithAnEqualFirstBatch`. On real processes, franz-go stores every record in both cases.
- **Cost:** a true retry gets those errors too. Java is recognized by its software name, so only from 2.4. After an upgrade from 0.2.0 between a first batch's deletion and its retry,
  kafka-python and Java 0.11 and 2.3 failed two sends and continued; before, they failed none. librdkafka and Java 2.8 and 4.4 saw no error.
  Expected to fail: `KnownConversionBugsTest.confirmsTheRetryOfADeletedFirstBatchThatStockHasStored`.
- **Open:** before 1.21, franz-go sends no ApiVersions on its produce connection, so a custom client id hides it. So does a custom client id with a custom software name.
  Its restart with an equal first batch then equals another client's late retry. A comparison of the later batches needs their offsets, which are forgotten; that was not built.
  Expected to fail: `KnownCompatibilityBugsTest.refusesOtherRecordsAfterAnEqualFirstBatchOfAnUnrecognizedClient`.
