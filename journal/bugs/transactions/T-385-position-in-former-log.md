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
- **A reset that no fetch had followed** still needed a leader that had seen the election. It now [stores a confirmed leader epoch](../../decisions/coordinators/share-log-epochs.md#resets), and so needs the controllers.
  No fix exists for a state that stock or 0.4.0 wrote last ([T-540](T-540-restart-of-share-position.md)).
  Tests: `ShareStateTest.storesTheCurrentLeaderEpochWithAReset` and `ShareLeaderStateTest.deliversTheRecordsBelowAResetThatPrecedesAnUncleanElectionAndARestart`.
  On real processes, a reset to 5 preceded the loss of the only disk, 8 new records and the leader's restart. The group got 3 of them before the fix, and all after it (one run each).
