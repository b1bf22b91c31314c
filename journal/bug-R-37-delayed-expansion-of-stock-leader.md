# R-37: A stock leader's delayed AlterPartition adds a lagging replica

- **Found by:** an independent test that checked client histories
- **Symptom:** As in [R-4](bug-R-4-delayed-isr-expansion.md), with a stock leader under a Towline controller.
- **Cause:** Stock and 0.2.0 leaders take INELIGIBLE_REPLICA as final, while an earlier copy of the request stays valid.
- **Fix:** The controller raises the partition epoch when it refuses such a leader's expansion. It answers after that record has committed,
  so the copy also fails after a failover.
- **Test:** `AlterPartitionTest.refusedExpansionOfAStockLeaderInvalidatesItsDelayedCopy`
- **Cost:** One record for each such refusal. A leader is refused only until it learns of the follower's fencing.
- **Regression:** An independent check found a loop of 60,000 records for one paused follower: the controller also refused suspects, and each
  new epoch ended a 0.2.0 leader's backoff. It now leaves the ISR to such a leader, except when it moves the leadership to it
  (`FailureDetectorTest.leavesTheIsrToALeaderOfAnEarlierRelease`).
- **Same kind:** Under a stock controller, Towline takes no part in a stock leader's request.
