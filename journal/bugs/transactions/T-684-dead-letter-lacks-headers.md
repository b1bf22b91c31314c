# T-684: a dead letter lacks its record's headers

- **Found by:** an independent test of public reports (KAFKA-21197).
- **Symptom:** the copy has the record's key and value, but not its headers, such as a schema id, as on stock 4.4.0. By reading, a letter above `max.message.bytes` also loses its key and value without a log line.
- **Cause:** `DeadLetterBatch.addLetters` appends only its own headers, and `RecordCursor` exposes no others.
- **Fix:** a letter has its record's headers before its own, except former `__dlq.errors.` ones. If it exceeds `max.message.bytes`, it omits the headers, and then the key and value, so every letter that had a value keeps it. The broker logs one line for each such batch.
- **Test:** `ShareLeaderStateTest.copiesAsMuchOfARejectedRecordAsFits` and `EncodedHeadersTest`. No test asserts the log line.
