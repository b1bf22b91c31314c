# N-871: clients used the authorizer threads that are reserved for nodes

- **Found by:** reading, in an independent test of access control. It was not shown on real processes.
- **Symptom:** beside a slow plug-in, a few clients that list groups delay a peer's first grant.
- **Cause:** some handlers ask for `CLUSTER_ACTION` only to recognize a node, and each call with that check used the nodes' 8 threads. So did the logging of its denials.
- **Fix:** without a remembered grant, ListGroups, ListTransactions, ListOffsets and OffsetForLeaderEpoch use the clients' threads, as does that logging.
- **Cost:** a node whose first request is one of these waits behind clients.
- **Limit:** any authenticated client can still send a request of the nodes' APIs.
- **Test:** `NodeGrantsTest.decidesAFirstGrantWhileTheRequestsOfClientsHang`.
