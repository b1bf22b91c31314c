# Q-39: restoring a static quorum by the runbook ends without a leader

- **Found by:** an independent test of the operator's procedures.
- **Symptom:** The other voters elected the restored one, exited with `Cannot truncate committed records` and were formatted. It was never elected again.
- **Cause:** The runbook started them on their later logs. The election appends a record, and only a log that ends with the forced record wins against empty ones.
- **Fix:** The runbook formats the other controllers first, and repeats the command after any lost leadership. The code is unchanged: a log
  that has led since its recovery may lack commits of the formatted voters.
- **Test:** `QuorumRecoveryTest.restoresStaticQuorumWithReformattedVoters` follows that order.
  `LostMajorityTest.earlierForcedRecoveryDoesNotCoverLaterLoss` shows the wait, and that repeating the command ends it.
- **Cost:** None.
- **Same kind:** The runbook had no wording for a `broker,controller` node, on which `format` refuses the remaining directory. On three such
  nodes, static and dynamic, a replaced disk, a restored backup and a lost majority each kept every record of a topic.
