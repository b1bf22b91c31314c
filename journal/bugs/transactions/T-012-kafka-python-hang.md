# T-12: a returning coordinator hangs kafka-python producers

- **Found by:** an independent test of clients.
- **Symptom:** transactional producers blocked for ever after a pause of each broker.
- **Cause:** the coordinator closed its former producers' connections for the sake of kafkajs, and kafka-python then drops its next request.
- **Fix:** no producer's connection is closed. kafka-python is refused once, and kafkajs is held.
- **Test:** `DelayedRequestTest.delayedCommitIsRefusedByACoordinatorThatHasReturned`.
- **Cost:** 1 s for kafkajs's first request on an old connection.
- **Of the same kind:** kafka-python also hangs after any error of TxnOffsetCommit, such as that of a load at a new leader epoch. That
  request is held instead of refused, and the coordinator repeats it while it leads (`TransactionTest.commitsAndAbortsWithOtherClients`).
