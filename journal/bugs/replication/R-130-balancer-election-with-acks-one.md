# R-130: a leader change by the balancer can lose `acks=1` records

- **Found by:** reading, while the [balancer](../../decisions/controller/balancer.md) was built. No run has shown a loss.
- **Symptom:** the balancer changes a leader with a preferred election. Records that the old leader has acknowledged with `acks=1`, and that the new one has not fetched yet, are truncated.
  This is the last kind of [R-9](R-009-acks-one-backlog.md), but it now happens without a failure or an operator. A move that removes a Towline leader's replica waits for its handover, and loses nothing.
- **Open:** a leader hands over only while a reassignment lists it as removing. Listing it so, and keeping the replica at its approval, would work under this release. It was rejected without an attempt,
  because a stock or 0.3.0 successor would complete that removal and silently lower the replication factor. A safe fix needs a new signal to the leader.
- **Workaround:** `acks=all`, or `auto.leader.rebalance.enable=false` on the controllers, with which the balancer holds no election.
- **Test:** `KnownBalancerBugsTest.changesLeaderOnlyAfterItsApproval` is expected to fail.
