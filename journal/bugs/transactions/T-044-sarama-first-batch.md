# T-44: Sarama's retry of its first batch was refused

- **Found by:** an independent test of clients.
- **Symptom:** after one lost response, idempotent Sarama 1.22 to 1.46 got OUT_OF_ORDER_SEQUENCE_NUMBER for a stored record.
- **Cause:** the fix of [T-1](T-001-reused-sequences.md) compares a batch at sequence 0 by a checksum that covers its timestamps. Sarama renews them.
- **Fix:** a cached first batch is a retry, as on stock, if the client id or the software name is `sarama`. Without either, its batch header
  has the maximum timestamp -1, or it passes for kafkajs.
- **Regression:** the first fix recognized Sarama by leader epoch 0 in the batch header. A check with real clients showed that kafka-python sends 0 too, and reuses the
  sequence of a failed batch, so its next record was acknowledged and not stored (`RestartedSequenceTest.refusesAnotherFirstBatchOfKafkaPython`).
- **Test:** `RestartedSequenceTest.confirmsTheRetryOfSaramaWithItsNewTimestamp`, `DelayedRequestTest.confirmsTheFirstRetryOfSarama*`.
- **Cost:** none.
- **Second regression:** Sarama can reuse sequence 0 for other records ([T-48](T-048-reused-cached-sequence.md)).
- **Of the same kind:** kafkajs also renews timestamps, and has [its own comparison](T-037-kafkajs-reused-sequence.md).
