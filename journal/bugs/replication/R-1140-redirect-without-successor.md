# R-1140: A leader without a successor redirects producers, and kafkajs loses records

- **Found by:** an independent test of the replication fixes.
- **Symptom:** The controller and one follower paused for 15 s, and no leadership moved. Each of 4 kafkajs producers lost 9 to 13 acknowledged
  `acks=all` records, and librdkafka without idempotence stored 31 to 62 duplicates. Stock loses none.
- **Cause:** An isolated leader answered NOT_LEADER_OR_FOLLOWER in case it had a successor, and kafkajs's retry after a partial refusal loses records. 4f2faea49 did so for pending appends. New appends
  were refused since [R-19](R-019-producers-stay-on-deposed-leader.md): on the parent commit, two kafkajs producers that resumed 13 s into a pause of 20 s lost 13 and 16 records.
- **Fix:** Isolation alone fails no append. The leader redirects pending and new ones once the controller has refuted its leadership or `SuccessorLookup` has found a later one. That
  lookup now follows each periodic confirmation, instead of a client's Metadata request. An append that fails anyway, by its timeout or with NOT_ENOUGH_REPLICAS, gets NOT_LEADER_OR_FOLLOWER from an isolated leader, so its producer still
  refreshes its metadata. With the pause of 20 s, six kafkajs and three librdkafka producers lost and duplicated nothing (one run).
- **Rejected:** An exception for kafkajs, which leaves the duplicates of other clients and depends on its recognition. A redirect only with a known successor, without the converted errors, which restores R-19 for a leader that reaches no node.
- **Cost:** A leader that reaches no node keeps its producers until their request's timeout: librdkafka waited 30.2 s instead of 10.4 s (one run each; the broker was exempt, and otherwise took about 3 s). It keeps
  those with `acks=0` until they refresh their metadata, as on stock ([R-1200](R-1200-acks-zero-retains-memory.md)). A leader that is cut off only from the quorum delayed librdkafka for 3 to 4 s.
  A Java producer may refresh its metadata from the leader that reaches no node ([R-62](R-062-isolated-leader-names-itself.md)), and each such attempt now takes a timeout: four resumed after 34, 45, 60 and over 65 s, instead of 4, 8, 18 and 28 s (one run each).
- **Test:** `IsolatedBrokerTest.isolatedLeaderWithoutASuccessorFailsNoAppendBeforeItsTimeout`, `.redirectsPendingAndNewAppendsOnceASuccessorIsKnown`, and `SuccessorLookupTest.isolatedLeaderReportsItsSuccessor`.
