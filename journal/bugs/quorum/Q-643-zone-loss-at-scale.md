# Q-643: a zone's loss at 1,008 brokers takes 25 s, and its return has never completed (open)

- **Found by:** an independent test of large clusters.
- **Symptom:** In the [runs at scale](../../measurements/release-0.4.0-at-scale.md), a zone's leaderships took 25 s to move at 1,008 brokers, and the controller changed a second time. No run completed the zone's return or read the records back. At 300 brokers, a network partition and one kill stalled producers for 12.5 s, or 31 s with default timeouts. Overload of a whole cluster also moves leaderships.
- **Cause:** Not traced. By reading, there are three candidates. A suspect needs proposals from three quarters of its leaders within 3 s, while each leader spends its 20 proposals on 333 suspects. Leaders with an idle poll look silent to `FailoverRequests`. A stall of the controller's thread makes relayed brokers look unreachable to `SuccessorChoice`.
- **Fix, not built:** None is known. It needs a trace on real brokers.
- **Test:** none yet; see the [open checks](../../open/checks.md).
