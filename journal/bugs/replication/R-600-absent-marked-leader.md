# R-600: One `acks=1` record keeps a partition offline (bounded; two parts are open)

- **Found by:** an independent test of the fix of [R-343](R-343-orderly-stop-loses-acks-one.md), which caused it. No release has it.
- **Symptom:** A leader below its minimum ISR took one `acks=1` record, and crashed together with the active controller. Its partition stayed offline beside eligible replicas, with all of its `acks=all` records.
- **Cause:** A controller waited without limit for a marked leader that had sent no heartbeat in its term.
- **Fix:** Unless the metadata shows that leader's controlled shutdown, a candidate [waits for 30 s](../../decisions/controller/backlog-wait.md). That also holds for a log comparison.
- **Test:** `BacklogMarkTest`, the tests `…ReplacesALeaderThatEndedWithoutAController` and `waitStartsWithTheCandidateAndEndsAlsoAfterAFailover`
- **Open:** After such a crash, the partition is offline for 30 s, where 0.4.0 elected at the fence. A leader that stopped without a quorum and starts later than that loses its `acks=1` backlog, as in 0.4.0.
  The decision shows that no rule avoids both. Expected to fail: `BacklogMarkTest.crashWithTheControllerDelaysNoElection` and `.leaderThatStoppedWithoutAQuorumKeepsItsBacklogThroughALateStart`.
