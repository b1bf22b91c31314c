# D-38: A requested unclean election ignores the logs while a probe is unanswered

- **Found by:** a review of the log comparison
- **Symptom:** An operator's unclean election took the first live replica, although another had a longer log.
- **Cause:** `PartitionComparison.findLatestLog` had no result until every live replica had answered, and the election did not wait.
- **Fix:** If several replicas are live, the request waits up to 10 s for their answers. After that it takes the latest log that is known, or a
  complete replica if none of those has answered. A refusal instead of the wait would fail scripts that succeed on stock.
- **Test:** `LogComparisonTest.uncleanElectionWaitsForTheAnswerOfEveryLiveReplica`, `.uncleanElectionTakesTheCompleteReplicaIfOneNeverAnswers`
- **Cost:** If the controller cannot query a live replica, the request takes 10 s, also with a shorter timeout.
- **Same kind:** `unclean.leader.election.enable=true` elects the first replica that returns, which is its purpose.
