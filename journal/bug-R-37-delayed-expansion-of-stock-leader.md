# R-37: A stock leader's delayed AlterPartition adds a lagging replica

- **Found by:** an independent test that checked client histories
- **Symptom:** As in [R-4](bug-R-4-delayed-isr-expansion.md), with a stock leader under a Towline controller.
- **Cause:** Stock and 0.2.0 leaders take INELIGIBLE_REPLICA as final, while an earlier copy of the request stays valid.
- **Fix:** The controller remembers that it has refused such a leader's expansion. It refuses the next one in that partition epoch, and raises
  the epoch. Raising it at the first refusal changed a recorded answer of stock (`BrokerFixtureTest`).
- **Open:** The memory is the process's own. The copy succeeds if it waits at one controller, another refuses the retry, and the first then leads again.
  `KnownExpansionBugsTest` expects that to fail.
- **Test:** `AlterPartitionTest.refusedExpansionOfAStockLeaderInvalidatesItsDelayedCopy`
- **Cost:** One record and one more request for the next expansion after such a refusal.
- **Regression:** An independent check found a loop of 60,000 records for one paused follower: the controller also refused suspects, and each
  new epoch ended a 0.2.0 leader's backoff. It now leaves the ISR to such a leader, except when it moves the leadership to it
  (`FailureDetectorTest.leavesTheIsrToALeaderOfAnEarlierRelease`).
- **Same kind:** Under a stock controller, Towline takes no part in a stock leader's request.
