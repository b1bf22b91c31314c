# D-141: under load, a distant follower became slow sooner than a near one (fixed)

- **Found by:** an [independent test](../../checks/producers-and-elections-0.4.0.md).
- **Symptom:** a follower 70 ms away, in the third rack, counted as slow at 210 ms while the typical follower needed 31 ms. Its distance explains 140 ms of that.
  A leader keeps a slow follower out of its ISRs, so the loss of both other racks would take those partitions offline.
- **Cause:** a slow follower must be overdue, and have five times the typical mean latency. Only the first condition [subtracted its distance](../../decisions/replication/racks-and-distance.md), and the distance alone usually met the second.
- **Fix:** both subtract it.
- **Test:** `LatencyMonitorTest.judgesTheSameExcessLatencyAlikeAtAnyDistance`.
- **Limits:** a distant follower that is really slow, or pauses for 600 ms, still leaves an ISR that has two other racks. Stock waits 30 s for it.
