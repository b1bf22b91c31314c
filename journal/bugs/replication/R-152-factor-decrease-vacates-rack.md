# R-152: a lower replication factor vacated the rack of a stopped broker (fixed)

- **Found by:** an [independent check](../../checks/balancer-0.4.0.md). Four replicas were in the racks a, a, b and c. With c's broker stopped, a change to three left every partition in a, a and b, so that an outage of a would stop its producers.
- **Cause:** the planner removed a lagging replica first, and considered the racks only afterwards.
- **Fix:** the only replica of a rack is removed last, unless all brokers of that rack are drained or lost. The change waits until that replica is in sync.
- **Tests:** `BalanceCommandTest.factorDecreaseWaitsForOnlyReplicaOfRack` and `factorDecreaseDropsReplicaOfDrainedRack`.
