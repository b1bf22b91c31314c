# T-53: concurrent sends of kafkajs stored records twice (fixed in transactions; open without)

- **Found by:** an independent test of clients, which reset a tenth of the connections after a Produce request.
- **Symptom:** 3% of the records of committed transactions were stored twice, and 9% of those of idempotent producers.
- **Cause:** after a lost response, another `send` takes the stored batch's sequence, and [T-37](T-037-kafkajs-reused-sequence.md) appends it. The retry then has the next sequence.
- **Fix:** while the stored batch's transaction is open, other records with its sequence get OUT_OF_ORDER_SEQUENCE_NUMBER. Its retry is confirmed.
- **Test:** `TransactionalAppendTest.keepsTheSequenceOfAnUnansweredBatchOfKafkajsUntilItsTransactionEnds`.
- **Cost:** the concurrent `send` fails, so the application must abort or repeat it. Stock gives that error too if the record counts differ, and otherwise loses the records.
- **Open without a transaction.** The retry with the next sequence equals a new `send` of the same records, so dropping it can lose one. Refusing the concurrent `send` would stop the producer for good if
  the stored batch is never retried, which no request shows; a transaction's end does.
- **Expected to fail:** `KnownCompatibilityBugsTest.storesARetryOfKafkajsOnceAfterAConcurrentSendHasTakenItsSequence`.
