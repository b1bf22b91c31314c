# R-7: The controller lowers the minimum ISR of two-replica topics

- **Found by:** an independent test of suspected defects, and an independent test of replication
- **Symptom:** Such a topic acknowledged one copy during a restart, and lost it with one disk. A reassignment also deleted an operator's own
  value of 1, or left the controller's behind.
- **Cause:** `TwoReplicaTopics` wrote and deleted topic overrides that it could not tell from an operator's.
- **Fix:** The class is gone; see [two-replica-topics.md](../../decisions/controller/two-replica-topics.md). A new active controller deletes its cluster default, and
  `towline status` names the replicated topics that still have the value 1.
- **Second fix:** The values that 0.2.0 had written survived growth to three replicas. Before the controller deletes that default, it rewrites
  the values that the rule covered to `01`, which every release parses as 1. A third replica deletes only that spelling. If an operator
  had turned the rule off under 0.2.0, nothing tells its values from the operator's, and they stay.
- **Test:** `ReassignmentTest.thirdReplicaDeletesOnlyTheMinimumIsrThatAnEarlierReleaseHasSet`,
  `ReassignmentTest.replicaCountsChangeNoTopicConfig`, `.singleReplicaStaysWritableAndEligibleWhileItMoves`, `ActivationTest`,
  `TwoReplicaRestartTest`
- **Cost:** A two-replica topic refuses `acks=all` while either broker is down, and so does a single replica on a stock leader while it is
  moved, unless the operator sets a minimum of 1.
- **Open:** No fix is possible. A snapshot then has the same records as one in which the operator chose the value 1, and deleting such a value
  was this bug's second symptom. `KnownMixedClusterBugsTest.thirdReplicaDeletesTheMinimumIsrOfARuleThatWasDisabledBeforeTheUpgrade` is expected to fail.
