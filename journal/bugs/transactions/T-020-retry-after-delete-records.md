# T-20: a recent retry was out of order after DeleteRecords and a kill

- **Found by** an independent test of storage: after a deletion inside the third batch and `kill -9`, a retry of the second got
  OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Cause.** The state at the start offset includes the batch around that offset. The replay added that batch again, which looked like a gap in
  the sequences and cleared the entry.
- **Fix.** An entry ignores a batch that is already its last one.
- **Test.** `ProducerStateTest.recognizesARetryAfterADeletionInsideALaterBatch`.
- **Cost.** None.
- **Of its kind.** A new replica that starts inside a batch was already right. The test covers it too.
