# Q-6: two of five voters are restored to before a voter change

- **Found by:** an independent test of suspected limits.
- **Symptom:** The voters of the old set agreed with each other and elected a log that lacked a commit of the new set.
- **Cause:** An addition to four voters could commit on two of them and the added one. `LogBoundQuery` also accepted some later voter sets
  without surveying them.
- **Fix:** An addition to an even number commits only with a majority of the previous voters, and is admitted only once every voter has the
  addition before it. A recovering voter surveys the voter set of the latest reported log as well as its own; the exception is gone.
  Only the node that appended the addition enforces the first rule, also as a voter, and remembers that in `towline-own-addition` until
  `towline-commit-point` passes it. When every leader did, two of three voters that had not seen the commit could not commit. Repeating the
  VotersRecord as a confirmation changed the bytes of the captured stock exchanges.
- **Test:** `RebootTest.volumesRestoredToBeforeAnAdditionLoseNoCommit`, with the row that it had omitted;
  `DynamicRecoveryTest.quorumDoesNotGrowToFiveWhileAVoterKnowsOnlyThree`.
- **Cost:** If half of the previous voters fail during such an addition, nothing commits until one returns. One file write for each voter
  change.
- **Same kind:** The rule failed if the leader lost power with unsynced records: it then voted for a follower's longer log, and that leader
  counted the added voter. Until the addition commits, the leader now sends only what it has synced
  (`DynamicRecoveryTest.additionDoesNotCommitOnHalfOfThePreviousVotersAfterItsLeaderLosesPower`). That serializes two syncs for those commits.

## What no rule can cover

**Every earlier voter is restored.** Take three voters that lose power at time t, and three that grow to five after t, commit, and are
restored to t while the two others are absent. The three disks, and every message among them, are equal. The first quorum must elect,
because all its voters are present, and so does the second. A majority of the five has lost data here.

**A stock leader** commits an addition to four voters on itself, one follower and the added voter. If those two are restored and all four
start as Towline, they equal four voters that lost power before the addition. So the commit must be prevented, but only stock counts it.
The follower cannot withhold its Fetch, which a correct commit needs too. An added Towline voter could, but only until the next epoch,
unless it also refuses its vote, and two of three voters could then not continue after a leader's failure. An added stock voter never would.
The leader always holds the commit, so the loss needs the restore of a disk on which stock ran.

- **Expected to fail:** `KnownQuorumBugsTest.additionByAStockLeaderDoesNotCommitWhileHalfOfThePreviousVotersAreDown` and
  `.copiesOfEveryEarlierVoterDoNotElectWhileTheLaterVotersAreAbsent`.
