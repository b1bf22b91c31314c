# R-660: leader traffic stays uneven after a failover during a rebalance (open)

- **Found by:** an independent test of the balancer.
- **Symptom:** Three brokers joined nine. One of them and then the leading controller were killed during the copies. After 130 s the bytes were even, but one broker's leader traffic was 34 to 35% above the mean, in 2 of 2 runs. Without the kills it is 4 to 5%.
- **Cause:** Not traced. The automatic rebalance probably does not resume after the failover.
- **Fix, not built:** None is known.
- **Test:** none yet; see the [open checks](../../open/checks.md).
