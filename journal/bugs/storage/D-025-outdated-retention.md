# D-25: an isolated leader applied outdated retention

**Found by:** an independent test of request histories.

**Symptom:** A cut-off leader deleted records after `retention.ms=-1` was acknowledged. It regained its leadership, and all replicas lost
them.

**Cause:** Retention ran with the last known settings, whatever the state of the broker.

**Fix:** `ReplicaCleanupGuard` deletes only with a lease, a confirmed leadership, and the settings under which the records expired.

**Test:** `RetentionTest`: `deletesNothingOnADeposedLeader` and `deletesNothingWithoutALease`.

**Cost:** Retention pauses while a broker cannot reach the active controller, so disks fill during a long outage of the quorum.

**Of the same kind:** A connected leader applies a change only once its metadata has it. An isolated replica compacted under its last
known settings; a pass now needs the lease too (`RetentionTest.compactsNothingWithoutALease`), so compaction pauses while the quorum is down.
