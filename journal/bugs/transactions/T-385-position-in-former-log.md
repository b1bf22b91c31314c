# T-385: a share group skips the records that replace lost ones

- **Found by:** an independent test of the lifecycle.
- **Symptom:** after the disk of a topic's only replica was replaced, a share group skipped as many new records as the partition had. An unclean election did the same.
- **Cause:** the leader accepted any stored start offset.
- **Fix:** a leader that loads a position beyond its log's end, or beyond the start of an unclean epoch that is later than the state's, confirms its leadership and restarts the state where the stored leader epoch ends in its log (`FormerLogs`).
- **Cost:** a load after epoch 0 takes one more round trip. [T-540](T-540-restart-of-share-position.md) corrects the restart after a reset and after a leader's later epochs.
- **Test:** `ShareLeaderStateTest.deliversTheRecordsThatReplaceLostOnes` and `keepsAResetIntoTheCurrentEpochAfterACleanElection`.
- **Of the same kind:** a leader that had not seen the election skipped those records once its log had grown past the position. After two alternating unclean elections, the returned first leader delivered only the last 50 of its 100 records.
  A restart also repeated the accepted records above a locked one. Each write now [stores the log's epochs](../../decisions/coordinators/share-log-epochs.md), which that page's cost covers.
  Tests: `FormerLogsTest`, `ShareStateTest`, and in `ShareLeaderStateTest`, `deliversTheRecordsThatReplaceLostOnesAfterARestart`, `deliversTheRecordsOfALogThatASecondUncleanElectionRestores` and `keepsTheAcknowledgementsOfRecordsThatSurviveAnUncleanElection`.
- **A position at the log's start** had no epochs ([T-751](T-751-position-at-log-start.md)).
- **Open: a reset that no fetch has followed.** Only a leader knows the log's epochs, so such a position still needs a leader that has seen the election. The reset's own epoch is no evidence: it comes from the share coordinator's metadata,
  which can lag behind a clean election. Trusting it would undo a valid reset, and repeat confirmed records in a cluster that has lost none. An exact reset would have to ask the leader, and fail while the partition is offline. That was not built.
  Expected to fail: `ShareLeaderStateTest.deliversTheRecordsBelowAResetThatPrecedesAnUncleanElectionAndARestart`.
