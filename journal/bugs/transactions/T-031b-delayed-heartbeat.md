# T-31b: a delayed KIP-848 heartbeat releases a partition

- **Found by:** reading, in an independent check of client histories.
- **Symptom:** a partition went to another member while its owner still consumed it.
- **Cause:** a heartbeat from before the member got the partition has the same epoch, and looks like the end of its revocation.
- **Fix:** `HeartbeatOrder` closes a connection that is older than the member's latest. Heartbeats follow a timer, so a repetition on the same
  connection is no proof that the client is alive, as the first fix assumed. The order is kept in the member, so none is evicted.
- **Test:** `DelayedRequestTest.delayedHeartbeatReleasesNoPartition` and `.delayedLeaveDoesNotRemoveAMemberThatHasJoinedAgain`.
- **Cost:** for a member whose connection is older than the coordinator's load, one reconnection at its first revocation, or a wait of 1 s
  for its first join, leave or subscription.
- **Of the same kind:** a delayed heartbeat could also restore a former subscription, or repeat a join or a leave. The same order covers those.
  Across a load, they are only [held](../../decisions/coordinators/delayed-requests.md#what-cannot-be-decided).
