# T-684: a dead letter lacks its record's headers (open)

- **Found by:** an independent test of public reports (KAFKA-21197).
- **Symptom:** the copy has the record's key and value, but not its headers, such as a schema id, as on stock 4.4.0. By reading, a letter above `max.message.bytes` also loses its key and value without a log line.
- **Cause:** `DeadLetterBatch.addLetters` appends only its own headers, and `RecordCursor` exposes no others.
- **Left to try:** copy the original's headers, and count them in the letter's size. No fix has been attempted.
- **Expected to fail:** `ShareLeaderStateTest.copiesTheHeadersOfARejectedRecord`.
