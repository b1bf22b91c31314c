# Q-645: relayed heartbeats keep a leader that the brokers cannot reach (open)

- **Found by:** an independent test of the relay tree.
- **Symptom:** A quorum leader that most brokers cannot reach should hand over in 2 to 4 s. With `towline.metadata.delivery=tree` and one reachable relay it took 30 s, and fenced two healthy brokers first. With `followers` it took 20 s, in which no broker got metadata.
- **Cause:** Inferred from the logs: `FanOut.recordObserverProgress` counts a relayed heartbeat as contact with the leader, so `SuccessorChoice.checkObservers` sees no unreachable majority. `RelayRouter` keeps relaying the heartbeats of a broker that suspects the leader.
- **Fix, not built:** Send heartbeats directly while the leader is suspected, and let a relayed one say that its broker cannot reach the leader.
- **Test:** `KnownRelayBugsTest.leaderThatMostBrokersCannotReachHandsOver`, expected to fail.
