# A zone's loss and return at 1,008 brokers

## Questions

One machine starves 51 real brokers, and simulated brokers have no replicas. So these need 168 machines of 8 cores, with six brokers each:

1. Where do the 25 s of a zone's failover go, and why did the controller change a second time?
2. Does the zone's return complete without an operator, and is every acknowledged record read back?
3. After the fixes, how long do the loss, the return, a rack's restart and a rebalance take?
