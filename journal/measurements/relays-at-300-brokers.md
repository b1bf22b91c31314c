# Relays on 300 real brokers

## Questions

One machine with 32 cores starves 51 real brokers, and simulated brokers neither apply replicas nor stall. So these need separate machines:

1. With the relay tree, what limits a rebalance of 25,000 moves on 300 brokers, and why is the last broker behind the median one?
2. Does a zone's return still stall producers?
3. Does the new admission keep the leader's link busy with 300 real stock brokers?

The slowdown of questions 1 and 3 did not show on 98 brokers, so the cluster has 300.
