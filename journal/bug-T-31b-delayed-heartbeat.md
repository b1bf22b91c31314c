# T-31b: a delayed KIP-848 heartbeat releases a partition

- **Found by:** reading, in an independent check of client histories.
- **Symptom:** a partition went to another member while its owner still consumed it.
- **Cause:** a heartbeat from before the member got the partition has the same epoch, and looks like the end of its revocation.
- **Fix:** the heartbeats of a revoking member are ordered by connection, like a producer's requests.
- **Test:** `DelayedRequestTest.delayedHeartbeatReleasesNoPartition`.
- **Cost:** one retry for a revoking member whose connection is older than the coordinator's move.
- **Of the same kind:** a delayed heartbeat can also restore a former subscription, or repeat a join. Those are not ordered. The second
  of two delayed heartbeats counts as the retry of the first; only a raw client was shown to have two in flight.
