# R-141: after a failover, a stopped broker blocked the reuse of every name

- **Found by:** an [independent test](../../checks/metadata-0.4.0.md).
- **Symptom:** a broker with a sole replica of `__consumer_offsets` had stopped, and the controller restarted. CreateTopics then refused the name of each deleted topic,
  also of one without a replica on that broker.
- **Cause:** only the active controller's memory distinguished an exited broker from an unreachable one.
- **Fix:** `BrokerExits` stores the broker's epoch after its fencing, if a partition has no leader. Its next heartbeat or its unregistration removes the entry.
- **Rejected:** taking a fenced broker in controlled shutdown for stopped. That needs no record, but its lease can expire while it runs, and it misses a killed process.
- **Test:** `NameReuseBarrierTest.ignoresASoleReplicaThatHasStopped`, `.forgetsTheExitOfABrokerThatSendsAnotherHeartbeat`.
