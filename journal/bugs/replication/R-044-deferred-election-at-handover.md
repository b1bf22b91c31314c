# R-44: A stock successor does not run a deferred election

- **Found by:** an independent test that checked client histories; the fix of [R-35](R-035-fencing-after-raised-minimum.md) caused it
- **Symptom:** A live stock broker, the only in-sync replica, led nothing for 300 s. The Towline controller had got SIGTERM within 2 s of deferring
  its election, and a stock controller took over.
- **Cause:** Only the active controller's memory lists the elections that wait for a heartbeat. Stock elects at an unfencing or its periodic election.
- **Fix:** A stopping active controller first waits up to 5 s for those heartbeats, also for those of a silent ISR's unfenced members.
- **Test:** `DeferredElectionTest`, and `DeferredElectionHandoverTest`, which reaches the case unless a heartbeat comes first
- **Cost:** That wait.
- **Open:** If the controller crashes or loses its leadership in that heartbeat interval, the partition waits for any broker's unfencing or a
  preferred election. No record makes stock elect at a heartbeat, except a fencing, which would take all of that broker's replicas out of their ISRs
  and defer further elections. Keeping the leader loses acknowledged records in both forms that R-35 tried, which is worse.
  Expected to fail: `KnownMixedClusterBugsTest.stockSuccessorOfACrashedControllerInheritsALeader`.
