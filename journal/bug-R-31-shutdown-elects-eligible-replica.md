# R-31: Stopping the last in-sync replica loses its `acks=1` backlog

- **Found by:** an independent test of the fix of [R-7](bug-R-7-automatic-minimum-isr.md), which exposed it on two-replica topics
- **Symptom:** With default settings, 1 of 21 acknowledged records remained after a rolling restart.
- **Cause:** Below the minimum ISR, a lagging replica stays eligible, and a controlled shutdown elected it.
- **Fix:** A stopping leader acknowledges `acks=1` only up to the high watermark. Its heartbeats name the topics in which it may have
  acknowledged more, as extra ids in `offlineLogDirs`, which other controllers ignore. Where it is the only ISR member of such a topic, it
  becomes the only eligible and the only complete replica. Doing so for every topic would make a whole cluster wait for its last broker.
- **Test:** `LeaderElectionTest.shutdownOfTheLastInSyncReplicaKeepsItsBacklog`, `ElectableReplicaTest.stoppingLeaderReportsItsBacklogAndAddsNoneToIt`
- **Cost:** Such a partition is offline until that broker returns, or until an unclean election. Uncommitted records that a leader has
  inherited count as a backlog. `acks=1` has the latency of replication during a shutdown.
- **Same kind:** A crash of that leader still elects from the ELR, which keeps `acks=all` records fetchable. A stock or 0.2.0 leader reports
  no backlog, and a stock or 0.2.0 controller ignores the report.
- **Open:** `KnownMixedClusterBugsTest.shutdownOfALeaderThatReportsNoBacklogKeepsItsBacklog` is expected to fail.
