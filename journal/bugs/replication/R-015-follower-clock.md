# R-15: a broker with a fast clock deleted unexpired records

**Found by:** an independent test of storage.

**Symptom:** A follower two hours ahead emptied its log and stayed in sync. After a failover, all replicas were empty.

**Cause:** Every replica applied retention by its own clock, and followers adopt their leader's start offset.

**Fix:** Only the leader applies retention (`ReplicaCleanupGuard`). That alone failed, since the broker deleted as soon as it led. Records must
now also have expired by the controller's clock, which `ControllerClock` derives from the metadata log.

**Test:** `RetentionTest`: `deletesNothingOnAFollowerWithAFastClock` and `deletesNothingOnALeaderWhoseClockIsAheadOfTheController`.

**Cost:** A follower keeps up to one more segment, and ignores its broker's own retention defaults. Files are removed at the next
checkpoint, up to 60 s later. A slow controller clock delays retention.

**Of the same kind:** A node that is both the active controller and the partition's leader has only one clock. On real processes, with both 2 hours ahead and a
retention of 1 hour, all replicas deleted 10 fresh records; with only the leader ahead they kept them. A `broker,controller` node
now continues its predecessor's clock while it leads the quorum (`deletesNothingByTheFastClockOfALeaderThatHasBecomeTheActiveController`). If that clock was slow, it delays retention on this broker until the next failover.

**One host with the leader and the active controller:** 0.3.0 saw one clock there, unless the node had followed another controller. Each broker now also
[reads a peer's clock](../../decisions/storage/second-clock.md), and compaction's minimum lag and tombstone retention use the same time.
Tests: `SharedClockTest`, `ClusterClocksTest` and `RetentionTest.compactsNothingWithinTheMinimumLagByAFastClock`.

**A step at run time** needs no second clock, since the monotonic clock shows it. `ClockSteps` omits it for the retention period of the data in question, and for good for [records whose timestamps lack it](../storage/D-582-step-expires-later-records.md).
Tests: `ClockStepsTest`, and `SharedClockTest` with a step of all clocks.

**No fix exists** for a clock that is already fast when the broker starts, if no other host runs a Towline node that reports its clock. No request that a broker may send returns a stock node's time, and stored timestamps cannot tell a fast clock
from an outage: both leave the same disk and the same messages, and after an outage the records must expire. Only a restart without a reboot could be told apart, by a stored boot id and uptime, which is not built. Expected to fail: `ClusterClocksTest.boundsAFastClockBesideOnlyStockPeers`.

**Found by the test of this fix:** A leader of release 0.2.0 does not announce the new start offset of an idle partition, so its follower kept
the expired records. A follower of 0.3.0 therefore lists all its partitions every 5 s for a leader of another build. That was removed with the
support for running beside 0.2.0, since stock and later leaders announce the offset.
