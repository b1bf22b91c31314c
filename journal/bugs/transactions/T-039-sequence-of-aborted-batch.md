# T-39: a committed record of librdkafka was confirmed as a retry of an aborted one

- **Found by:** a random fault run that looked for the cause of a fatal OUT_OF_ORDER_SEQUENCE_NUMBER.
- **Symptom:** all brokers were killed while a batch was stored but unanswered. The producer aborted. Its next record for that partition
  was acknowledged with the aborted record's offset, and its transaction committed without it.
- **Cause:** the client kept its epoch, and reused the sequence of the batch that the abort had purged; that part is inferred from the
  history. The leader confirmed a cached batch by its sequences alone.
- **Fix:** a transactional batch is a retry only of a batch in the producer's open transaction. Otherwise it gets
  OUT_OF_ORDER_SEQUENCE_NUMBER, as it already did with another record count.
- **Test:** `TransactionalAppendTest.confirmsNoBatchAsARetryOfAnEndedTransaction`. On real processes, 16 librdkafka and 12 Java
  producers (2.8, 3.9, 4.4) aborted 40% of their transactions during 150 s of restarts and kills. Before the fix, 5 committed transactions
  lacked a record. After it, none did; librdkafka got 4 fatal sequence errors, each in the transaction after an abort, and Java got none.
  In both runs, and on stock 4.4.0, some aborts of librdkafka fail fatally with INVALID_TXN_STATE.
- **Cost:** librdkafka treats that error as fatal, so the application must create a new producer. Appending the batch would also admit a
  delayed copy of the aborted one into the next transaction.
  `KnownCompatibilityBugsTest.acceptsTheTransactionAfterAnAbortWithAnUnansweredBatch` is expected to fail.
- **Open under a stock leader:** it still confirms the batch at the aborted offset, and the transaction commits without it. With librdkafka 2.14, one paused follower and an abort suffice
  ([check](../../checks/promise-check-0.4.0.md#finds)); an all-stock cluster lost the record in 2 of 2 runs. No fix exists in Towline: the leader answers from its own cache and appends nothing, so no follower sees the batch.
  A coordinator sees the same requests as for a stored batch. It cannot raise the epoch at the abort either, because the EndTxn response of such a client has no epoch, so every abort would fence its producer.
  `known-bugs/mixed/run stock-leader-confirms-aborted-sequence` is expected to fail.
- **Of the same kind:** [T-1](T-001-reused-sequences.md) and T-37.
