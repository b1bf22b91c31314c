# R-1200: Requests with `acks=0` retain all of an isolated leader's `client_traffic` (open)

- **Found by:** an independent test of the replication fixes.
- **Symptom:** The controller and one follower paused. About 250 short-lived producers with `acks=0` each sent 500 KB and closed, on a heap of 512 MiB.
  The leader's healthy partitions then served no consumer and refused large writes until the fault ended.
  A leader that reached no node also kept such producers for the whole fault: 2,552 records were lost in 38 s.
- **Cause:** A regression of [R-1140](R-1140-redirect-without-successor.md). Without a lease such an append waits for the high watermark, has no timeout, and retains its
  request after the connection's close. The redirect on isolation was its only bound.
- **Tried and undone:** in 80d1e75f8, isolation alone failed such appends, which closes their connections. [An independent test](../../checks/last-fixes-of-regressions.md) then lost acknowledged records of a kafkajs producer that mixes
  `acks=0` and `acks=all` on one connection, and `acks=0` records of healthy partitions. That is worse than this outage.
- **Left to try:** fail a waiting append once its client has closed the connection, or release its request once it is durable. The second needs another queue of waiters, and a handover must still count its backlog.
- **Test:** `IsolatedBrokerTest.isolatedLeaderReleasesAnAppendWithoutAResponse`, which is expected to fail.
