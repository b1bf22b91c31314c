# R-1200: Requests with `acks=0` retain all of an isolated leader's `client_traffic`

- **Found by:** an independent test of the replication fixes.
- **Symptom:** The controller and one follower paused. About 250 short-lived producers with `acks=0` each sent 500 KB and closed, on a heap of 512 MiB.
  The leader's healthy partitions then served no consumer and refused large writes until the fault ended.
  A leader that reached no node also kept such producers for the whole fault: 2,552 records were lost in 38 s.
- **Cause:** A regression of [R-1140](R-1140-redirect-without-successor.md). Without a lease such an append waits for the high watermark, has no timeout, and retains its
  request after the connection's close. The redirect on isolation was its only bound.
- **Fix:** Isolation alone again fails pending and new appends with `acks=0`, which closes their connections. No client retries them, so R-1140's loss in a retry does not apply.
  The healthy partition stays available, kafkajs loses nothing in R-1140's case, and 199 records were lost in a network partition of 20 s (one run each).
- **Rejected, not measured:** Completing them once durable. They would need a third queue of waiters, and would no longer count toward the backlog that a handover waits for.
- **Cost:** An isolated leader drops new `acks=0` records, as before R-1140. Requests still accumulate until the isolation is detected: about 3 s, or the session of an exempt broker.
- **Test:** `IsolatedBrokerTest.isolatedLeaderWithoutASuccessorFailsOnlyAppendsWithoutAResponse`
