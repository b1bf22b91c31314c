# R-8: A log comparison elects a diverged tail

- **Found by:** an independent test of suspected defects, and an independent test of replication
- **Symptom:** After a power loss and one restored or emptied disk, an uncommitted record of a later epoch replaced an acknowledged one.
- **Cause:** Where no high watermark decided between diverged logs, `LogRanking` chose the only complete one, or else the later epoch.
  Neither is a proof if one disk may be old.
- **Fix:** A tail is discarded only with a proof that it is uncommitted; see [log-comparison.md](../../decisions/controller/log-comparison.md#which-log-is-the-latest).
  Otherwise the partition waits for an unclean election.
- **Test:** `LogComparisonTest.restoredDivergedTailLosesToTwoCompleteReplicas`, `.waitsIfEitherOfTwoDivergedTailsMayBeCommitted`
- **Cost:** Up to 0.4.0, an operator had to choose if the logs diverged above every saved high watermark and neither tail was ruled out.
  That happened in a few of 4,000 simulated runs, also without a lost disk.
- **Why intact disks waited too:** After a power loss, no disk is verified. Let broker 1 end with r of epoch 0, broker 2 with s of epoch 1 at the
  same offset, and 1 be the last leader. Either r was committed in epoch 2 and broker 2 is a restored copy, or s was committed in epoch 1 and
  broker 1 is one, or neither. All three give the same answers and metadata, and the first two need opposite elections. Only more durable
  state would tell them apart: a leader epoch that each replica syncs before it counts toward a commit, or a high watermark that a new leader syncs
  before it commits its predecessors' records. Either adds a sync to each election, and proves nothing if a stock or 0.2.0 broker led.
- **Decided since 0.4.0:** A last leader below the minimum ISR [cannot have committed its tail](../../decisions/controller/log-comparison.md#the-last-epoch-that-could-commit).
  That is the usual end of an outage that reaches the brokers one after another (`DivergedLogsTest`, `LogComparisonTest.tailOfALastLeaderThatCouldNotCommitLoses`).
  What remains needs a later leader that wrote nothing and could commit, or a controller that does not know that it could not.
- **Second fix:** Each Towline replica syncs its [matched epoch](../../decisions/controller/matched-epoch.md) before it counts toward a commit, which decides those cases too.
  The simulation has no operator any more, and the fault harness has one only for a partition with a stock replica.
  Tests: `MatchedEpochComparisonTest`, `MatchedEpochTest`, `DivergedLogsTest`, and the `cascades` scenario.
- **Open:** The wait remains if a replica is stock, or if one with a tail is of 0.4.0 or last followed a stock leader.
- **Same kind:** One replica could count twice: [R-28](R-028-comparison-asks-other-broker.md).
- **Expected to fail:** `KnownElectionBugsTest.comparisonOfDivergedLogsOnIntactDisksNeedsNoOperator`.
