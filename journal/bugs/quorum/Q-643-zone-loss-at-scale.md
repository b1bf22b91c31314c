# Q-643: a zone's loss at 1,008 brokers took 25 s, and its return had never completed (partly fixed)

- **Found by:** an independent test of large clusters.
- **Symptom:** In the [runs at scale](../../measurements/release-0.4.0-at-scale.md), a zone's leaderships took 25 s to move at 1,008 brokers, and the controller changed a second time. No run completed the zone's return or read the records back. At 300 brokers, a network partition and one kill stalled producers for 12.5 s, or 31 s with default timeouts. Overload of a whole cluster also moved leaderships.
- **Cause:** The 25 s did not recur in [three traced runs](../../measurements/zone-loss-at-1008-brokers.md), and the second change probably was [Q-800](Q-800-load-causes-slow-link-handover.md). The loss and the return are limited by cache misses on the controller thread. Overload stops single brokers before many heartbeats are late. The stall at 300 brokers has two likely causes outside the servers.
- **Fix:** Leaders queue their rejoins in a common order, and the controller looks up less. A silent rack is suspected whatever the others' delays, its records are paced by rate, and widespread CPU contention lengthens the timeout for silence. [zone-return.md](../../decisions/controller/zone-return.md) has the figures.
- **Cost:** A silent broker of a busy cluster is replaced after 1.8 s instead of 0.6 s, and only at its fence in a starved one. A later failover can wait for 500 ms of a zone's records.
- **Open:** Producers wait 3.5 to 9.5 s, against a target of 5. The ISRs need 41 s or more, against 20, of which a broker's own start takes 16. A rack's stop delays producers by 5.5 to 6.8 s. In a [later run](../../measurements/zone-partition-at-1008-brokers.md), transactions waited up to 13 s, and a few slow machines kept `safe-to-stop --rack` from approving. They did so [in a healthy cluster](../../measurements/rack-restart-at-1008-brokers.md) too. A broker that stalls at the very start of an overload is still suspected.
- **Test:** `ZoneFailureTest`, `MassRejoinTest` and `FailoverRequestTest`. The open parts have none; see the [open checks](../../open/checks.md).
