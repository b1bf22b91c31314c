# T-12: a returning coordinator hangs kafka-python producers

- **Found by:** an independent test of clients.
- **Symptom:** transactional producers blocked for ever after a pause of each broker.
- **Cause:** the coordinator closed its former producers' connections for the sake of kafkajs, and kafka-python then drops its next request.
- **Fix:** no producer's connection is closed. kafka-python is refused once, and kafkajs is held.
- **Test:** `DelayedRequestTest.delayedCommitIsRefusedByACoordinatorThatHasReturned`.
- **Cost:** 1 s for kafkajs's first request on an old connection.
- **Of the same kind:** none found.
