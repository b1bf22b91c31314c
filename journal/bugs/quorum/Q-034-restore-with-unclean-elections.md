# Q-34: a restore empties a topic that allows unclean elections

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** The backup's leader no longer had the log, led again, and the complete replicas truncated to 0.
- **Cause:** `quorum recover` kept such a topic's leader and ISR, because the first replica to register would otherwise have been elected.
- **Fix:** It resets them like any other, and marks each reset partition as RECOVERING without an ISR. The controller holds no automatic unclean
  election for such a partition.
- **Test:** `RecoveryRecordsTest.withdrawsTheLeaderOfATopicThatAllowsUncleanElections`, `LeaderElectionTest.partitionThatAQuorumRecoveryHasResetGetsNoAutomaticUncleanElection`.
- **Cost:** Such a topic waits for all its replicas or for an operator.
- **Same kind:** A stock or 0.2.0 controller that leads before the comparison elects the first replica, so the runbook keeps the leadership on Towline.
