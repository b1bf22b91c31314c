# D-37: the `read_committed` end offset decreased after an unreplicated deletion

**Found by:** an independent check of histories. Stock and 0.2.0 do the same.

**Symptom:** A DeleteRecords of an open transaction's records timed out. ListOffsets gave 5, and after an election 0. No record is lost or exposed.

**Cause:** The last stable offset is at least the leader's start offset, which rises before the followers have it.

**Fix:** While an open transaction starts below the start offset, ListOffsets with `read_committed` gets the retriable error of a new leader, until every electable replica
has synced that offset. A lower answer would precede the earliest offset. Retention never causes this, since it ends at the last stable offset.

**Test:** `StableOffsetTest`. Consumers of Java 4.4 and 2.8, librdkafka, kafka-python and kafkajs that start at the end during the refusal read the later records.

**Cost:** Below the minimum ISR, such a lookup waits until the absent replicas return or the transaction ends. kafka-python 2.3 repeats any refused lookup at once only in `poll` with a timeout;
its iterator waits for `metadata.max.age.ms`.
