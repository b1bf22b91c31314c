# R-201: leadership confirmations saturated the controller after a zone's loss (fixed)

- **Found by:** a zone's power loss on [1,008 real brokers](../../measurements/where-time-goes.md). Simulated brokers have no partitions to confirm. No record was lost.
- **Symptom:** The leaderships took 55 s to move, and the fences began after 95 s. Producers waited for up to 51 s. Of the 336 restarted brokers, 107 exited, because their registration was refused for 60 s.
- **Cause:** A broker without a lease confirms, every second, each partition that has served a producer. Every partition had a follower in the lost zone, so each claim went to the controller, which counted 37 million of them.
  They share the queue of the heartbeats and precede the zone's records. So the leases stayed expired, which kept the confirmations going, and the zone's records got 8,000 a second.
- **Fix:** Under current controllers, a call with over 100 partitions uses the broker's read index: one query, after which the broker's own image decides every claim.
  A controller that is still fencing a broker's previous process says so, and that wait does not count toward the registration's timeout.
- **The first fix gave a wrong answer,** which an independent test found. A broker without `Describe` on the cluster took its read index from a Fetch, which a deposed controller answers for up to 3 s,
  and listed outdated end offsets. Controllers now answer a broker's query with `ClusterAction` alone, which also closes that gap for the read index's other users. Under 0.3.0 controllers, brokers keep the probe.
- **Gain:** In one run on another cluster, the leaderships moved in 25 s and the fences began after about 60 s, despite a second change of controller. No producer's latency was fetched, and what limits that run was not profiled.
- **Cost:** While a broker's metadata lags by over 2 s, such a call confirms no partition that has a silent follower, and their consumers retry.
- **Rejected without a run:** A lower priority for probes would let them time out for the whole pass, which redirects consumers. Confirming only recently used partitions would leave the first send to an idle one waiting on an isolated leader.
- **Tests:** `MassConfirmationTest`, `ReadIndexAccessTest`, `RegistrarTest.timesOutOnlyAfterThePreviousProcessIsFenced`, `BrokerLifecycleTest.tellsATowlineBrokerThatItsPreviousProcessAwaitsTheFence`.
