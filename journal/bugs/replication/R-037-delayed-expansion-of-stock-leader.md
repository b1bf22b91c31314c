# R-37: A stock leader's delayed AlterPartition adds a lagging replica

- **Found by:** an independent test that checked client histories
- **Symptom:** As in [R-4](R-004-delayed-isr-expansion.md), with a stock leader under a Towline controller.
- **Cause:** Stock and 0.2.0 leaders take INELIGIBLE_REPLICA as final, while an earlier copy of the request stays valid.
- **Fix:** The controller remembers that it has refused such a leader's expansion. It refuses the next one in that partition epoch, and raises
  the epoch. Raising it at the first refusal changed a recorded answer of stock (`BrokerFixtureTest`).
- **Second fix:** The copy still succeeded if it waited at one controller, another refused the retry, and the first then led again. A new active
  controller now counts every inherited partition epoch of such a leader as refused. A stock or 0.2.0 successor does not, so unless every
  registered controller runs the same build, the refusal itself raises the epoch.
- **Test:** `AlterPartitionTest.refusedExpansionOfAStockLeaderInvalidatesItsDelayedCopy`, `.refusesADelayedExpansionWhoseRetryAnotherControllerHasRefused`
- **Cost:** One record and one more request for the next expansion after such a refusal, and for the first one of each partition that was
  under-replicated at a controller failover.
- **Why the record stays:** A copy and a new request are equal, so only a new epoch separates them. Exempting connections that were opened after
  the activation was considered and not built: the copy can arrive on such a connection while a deposed controller refuses its retry.
  `bench/quorum-load` took the record for a change that was committed twice, which failed its failover phase. It now accepts one for a refused expansion of the same epoch.
- **Regression:** An independent check found a loop of 60,000 records for one paused follower: the controller also refused suspects, and each
  new epoch ended a 0.2.0 leader's backoff. It now leaves the ISR to such a leader, except when it moves the leadership to it
  (`FailureDetectorTest.leavesTheIsrToALeaderOfAnEarlierRelease`).
- **Same kind:** If stock controllers both refuse the retry and accept the copy, Towline takes no part.
