# Q-6: two of five voters are restored to before a voter change

- **Found by:** an independent test of suspected limits.
- **Symptom:** The voters of the old set agreed with each other and elected a log that lacked a commit of the new set.
- **Cause:** An addition to four voters could commit on two of them and the added one. `LogSurvey` also accepted some later voter sets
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
- **Same kind:** A stock leader does not follow these rules, and restoring every voter of an earlier set remains undetected while all later
  voters are absent.
  Another leader relies on the votes for it and on the copy of the first, so the rule also fails if that one loses power before its sync.
- **Expected to fail:** `KnownQuorumBugsTest.additionByAStockLeaderDoesNotCommitWhileHalfOfThePreviousVotersAreDown`.
