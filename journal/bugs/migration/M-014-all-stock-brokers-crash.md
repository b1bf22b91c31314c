# M-14: After three stock brokers fail, two do not bring a partition back

- **Found by:** an independent test of mixed clusters
- **Symptom:** The partition waited for the third, although all had been in sync.
- **Cause:** Fast fencing removed the first broker 1 ms before it noticed the second. With a minimum ISR of 1, no former member counted.
- **Fix:** A stock broker counts as silent from its exit and is fenced 100 ms later. With a minimum of 1, a silent ISR stays leaderless as
  in [R-21](../replication/R-021-offline-after-power-loss.md).
- **Test:** `LogComparisonTest.brokersThatExitTogetherAllStayComplete`, `.electsAfterAPowerLossWithOneBrokerAbsentIfALeaderMayCommitAlone`
- **Cost:** The failover of a crashed stock broker takes 100 ms longer.
