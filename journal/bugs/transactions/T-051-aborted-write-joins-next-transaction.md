# T-51: an aborted record or offset of kafkajs was committed with the next transaction (partly open)

- **Found by:** an independent test of clients.
- **Symptom:** a `send` or `sendOffsets` timed out while the transaction coordinator paused, and the application aborted. The write became part of its next transaction in 5 of 16 rounds each.
  An abort during a pending `sendOffsets` did that without any fault, in 8 to 15 of 40 rounds. Stock and 0.2.0 showed neither.
- **Cause:** since [T-33](T-033-kafkajs-after-leader-move.md) and T-12, a broker repeats the verification for a client that cannot retry. Each repetition compared the log only with its own start, and
  the next transaction has the same epoch.
- **Fix:** below `transaction.version` 2, a `TransactionWatch` starts when the request arrives. After a marker of that producer, or once the coordinator has reported its decision, the write gets a retriable
  error and is not repeated.
- **Test:** `TransactionalAppendTest.addsNoWaitingBatchOfAnAbortedTransactionToTheNextOne` and `.repeatsNoVerificationOfABatchThatArrivedAfterItsMarker`;
  `DelayedRequestTest.heldOffsetOfKafkajsDoesNotJoinTheNextTransaction`.
- **Cost:** a repeated marker of the previous transaction makes the client retry.
- **Of the same kind:** batches that waited behind a verification, other clients' repetition of 100 ms, and the wait for current metadata. The watch covers them. It cannot cover a request that the
  client has abandoned and that arrives after its marker, if the next transaction has added the partition before the verification: it equals a write of that transaction.
- **Open:** an independent check saw that in 13 of 320 rounds that aborted during a pending `send`, and in 5 of 80 on stock. kafkajs probably sends or retries the batch during its next transaction.
  Expected to fail: `KnownCompatibilityBugsTest.refusesABatchThatKafkajsSendsAfterItsAbort`.
