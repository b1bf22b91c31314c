# N-35: DeleteRecords with a timeout of 0 timed out on a sole replica

- **Found by:** an independent test of clients, with librdkafka's test 0081.
- **Symptom:** REQUEST_TIMED_OUT where stock reports success.
- **Cause:** the timeout also covered the sync of the leader's own start offset.
- **Fix:** `ReplicaAdmin` allows that sync at least 5 s. Success still needs a durable start offset.
- **Test:** `ReplicationTest.deletionWithoutATimeoutWaitsForTheLeadersOwnStartOffset`.
- **Cost:** on a stalled disk, the answer to a request with a shorter timeout takes 5 s.
- **Of the same kind:** other requests with a timeout of 0 were not examined.
