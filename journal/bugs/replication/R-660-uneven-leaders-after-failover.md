# R-660: leader traffic stays uneven after a failover during a rebalance (open)

- **Found by:** an independent test of the balancer.
- **Symptom:** Three brokers joined nine. One of them and then the leading controller were killed during the copies. After 130 s the bytes were even, but one broker's leader traffic was 34 to 35% above the mean, in 2 of 2 runs. Without the kills it is 4 to 5%.
- **Cause:** Not found. The first guess was wrong: the run is stored, and a successor resumes it.
- **Attempts to reproduce it:** With the killed broker restarted, the highest leader traffic ended at most 8% above the mean in four scripted runs on real processes,
  one of them on 0.4.0, and in one run of `bench/balance` with five random kills. Two more runs of that were stopped while they still moved replicas.
  40 seeds of the controller's test ended within 8% too. Two variants do stay uneven, both by design:
  - The killed broker stays down. Balancing waits for it, and reports that. One broker was about 65% above the mean.
  - The killed broker holds no lease, as a stock one. The preferred leaders are even, but only the periodic election returns its leaderships. One broker was up to 50% above the mean in the controller's test.
- **Test:** `SkewedTrafficTest.evensOutTrafficAfterANewBrokerAndTheControllerRestart` has the reported steps, and passes. None shows the bug; see the [open checks](../../open/checks.md).
