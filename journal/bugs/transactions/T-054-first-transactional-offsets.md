# T-54: the first `sendOffsets` of kafkajs failed in a new cluster

- **Found by:** an independent test of clients. Stock does not fail.
- **Cause:** AddOffsetsToTxn got COORDINATOR_LOAD_IN_PROGRESS while `__consumer_offsets` was being created, and kafkajs does not retry it.
- **Fix:** the request waits up to 3 s for the topic, like [the first lookup](../network/N-019-first-coordinator-lookup.md).
- **Test:** `GroupReadTest.answersAddOffsetsToTxnOnlyAfterWaitingForTheOffsetsTopic`.
- **Cost:** none.
- **Of the same kind:** no other request creates an internal topic without that wait.
