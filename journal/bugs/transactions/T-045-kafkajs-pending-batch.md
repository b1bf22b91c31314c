# T-45: a batch of kafkajs was confirmed as the retry of one that awaited verification

- **Found by:** an independent test of clients.
- **Symptom:** two concurrent sends shared a transaction. Its coordinator paused for 800 ms, and the first request's connection was reset. Both sends and the
  commit succeeded, but one record was missing. Stock 4.4.0 loses it too.
- **Cause:** the comparison of [T-37](T-037-kafkajs-reused-sequence.md) ran when a request arrived. The batch with the same sequence was not in the log yet.
- **Fix:** the append checks that the producer's last batch is the compared one, and otherwise repeats the comparison. Since [T-53](T-053-duplicate-in-committed-transaction.md), that second `send` fails.
- **Test:** `TransactionalAppendTest.comparesABatchOfKafkajsWithOneThatAwaitedVerification`.
- **Cost:** one more log read in that case.
- **Of the same kind:** two connections could race without a transaction, or during the comparison's log read. The check covers both.
