# R-1110: a firewall's rejection of 1 s stops `acks=all` for 30 s

- **Found by:** an [independent test of the promises](../../checks/promise-check-after-scale-changes.md).
- **Symptom:** After a firewall had rejected the packets between a leader and its followers for 1 s, the next write took 29.5 to 29.7 s. Stock has the same outage.
- **Cause:** The reset reached only the leader, whose response was rejected. A follower sends nothing while it waits, so it kept a half-open connection until the request's timeout. So could every other request of a node.
- **Fix:** `KeepAliveProbes` enables TCP keep-alive on each outbound connection while a response is overdue ([decision](../../decisions/platform/half-open-connections.md)). The same write now takes at most 0.1 s.
- **Cost:** Four probes for a connection's first idle poll of 15 s, and none for the later ones.
- **Test:** `HalfOpenConnectionTest`.
- **Limits:** A connection that was in a series of idle polls is probed only 1 s after the poll's end, which is 5.5 s at 300 brokers and 16 s at 1,000. A stock follower still waits 30 s.
