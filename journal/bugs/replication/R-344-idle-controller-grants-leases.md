# R-344: A deposed controller without a pending record grants leases

- **Found by:** an independent test of leases.
- **Symptom:** With `metadata.max.idle.interval.ms=0`, a replaced leader acknowledged `acks=1` for 2 s after its successor's election, and 64 to 98 records were lost.
- **Cause:** The controller noticed its isolation only by a record that did not commit.
- **Fix:** A grant also needs a majority's Fetch within 400 ms, or half the suspicion timeout and 100 ms if that is longer. An idle voter fetches every 100 ms.
- **Cost:** None without a fault.
- **Test:** `IsolatedLeaseTest.leaseOfADeposedControllerEndsBeforeTheElection`
- **Regression, before any release:** the first fix compared the core's running time, which starts at 0, with the host's clock. A quorum of several voters then granted no lease at all, so neither retention nor compaction ran.
  `RandomFaultTest` found it by its required counts. The simulator's two clocks both start at 0, and the reproduction passes without leases. The contact is now recorded on the host's clock, which also counts the leader's own pauses
  (`RaftDriverTest.measuresTheMajoritysSilenceFromItsLastFetch`).
