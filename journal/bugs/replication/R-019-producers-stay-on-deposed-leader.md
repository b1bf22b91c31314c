# R-19: Producers stay on a cut-off leader

- **Found by:** an independent test of the coordinators
- **Symptom:** None of 12 default Java producers wrote 110 s after the leadership had moved.
- **Cause:** The leader answered REQUEST_TIMED_OUT or NOT_ENOUGH_REPLICAS, for which a client does not refresh its metadata.
- **Fix:** A leader without a lease confirms its leadership every second once it has had a producer. While that fails, Produce gets
  NOT_LEADER_OR_FOLLOWER. [R-1140](R-1140-redirect-without-successor.md) limits that to a known successor, or a request that fails anyway.
- **Test:** `IsolatedBrokerTest.leaderWithoutALeaseOrAConfirmationRedirectsProducers`
- **Cost:** One round trip to each follower a second while the quorum is unreachable.
- **Same kind:** A request that already waits ran to its timeout, and the cut-off broker's Metadata named itself
  ([R-62](R-062-isolated-leader-names-itself.md)).
